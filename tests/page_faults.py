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


HOLD_LAST_STEP = """const [arrives, { open, send }] = [arguments[0], XMLHttpRequest.prototype];
    XMLHttpRequest.prototype.open = function (method, url) {
        const query = new URL(url).searchParams;
        this.isLast = method === "PUT" ? !query.has("uploadId") : method === "POST" && query.has("uploadId");
        open.call(this, method, url);
    };
    XMLHttpRequest.prototype.send = function (body) {
        if (!this.isLast) return send.call(this, body);
        [this.abort, this.onloadend, window.isLastStepHeld] = [this.onloadend, null, true];
        if (arrives) send.call(this, body);
    }"""


class LastStep:
    """The request that stores a file gets no answer. The store has received it only if it `arrives`."""

    def __init__(self, member: Member, arrives: bool) -> None:
        self.member = member
        member.script(HOLD_LAST_STEP, arrives)

    def wait(self) -> None:
        wait_for("the last request", lambda: self.member.script("return window.isLastStepHeld"))
