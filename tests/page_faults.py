"""Requests of the members' page that fail, with the page's pauses between tries in the test's hands."""

from harness import wait_for
from page_member import Member

PATCH = """const [open, later] = [XMLHttpRequest.prototype.open, setTimeout];
    window.outage = { isOn: true, holds: arguments[0], held: [], writes: [] };
    XMLHttpRequest.prototype.open = function (method, url) {
        const isWrite = !["GET", "HEAD"].includes(method) && new URL(url).pathname !== "/";
        if (isWrite && !outage.isOn) outage.writes.push(`${method} ${url}`);
        open.call(this, method, isWrite && outage.isOn ? "/?unreachable" : url);
    };
    window.setTimeout = (work, ms) => {
        if (!(outage.isOn && ms >= 250 && ms <= 10000)) return later(work, ms);
        return outage.holds ? void outage.held.push(work) : later(work);
    }"""


class Outage:
    """No write to a bucket arrives until `end`. The page uses up its tries at once, unless this `holds` it."""

    def __init__(self, member: Member, holds: bool = False) -> None:
        self.member = member
        member.devtools("Network.setBlockedURLs", {"urls": ["*unreachable*"]})
        member.script(PATCH, holds)

    def wait_for_a_try(self) -> None:
        wait_for("a try that fails", lambda: self.member.script("return outage.held.length"))

    def end(self) -> None:
        self.member.script("outage.isOn = false; outage.held.forEach(work => work())")

    def writes_since(self) -> list[str]:
        return list(self.member.script("return outage.writes"))
