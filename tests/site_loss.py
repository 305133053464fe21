#!/usr/bin/env python3
"""Members who know only the cluster's name lose their site in the middle of their transfers. How long do they wait?

    sudo target/venv/bin/python tests/site_loss.py cut

One member has each tool's default settings, and another those of docs/members/guide.md. With the defaults, a cut takes a quarter
of an hour. Every byte is checked afterwards. It needs the packages of `./run test`, and `cobble-lab` beside `cobble`.
"""

import argparse
import re
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, as_completed

from harness import ROOT, wait_for
from internet import ADDRESSES, HOME, Internet

FAULTS = {
    "none": lambda internet: None,
    "cut": lambda internet: internet.fault("cut 0"),
    "cut-from-sites": lambda internet: internet.isolate_lyon(),
    "choked": lambda internet: internet.fault("choke 0 2 2"),
    "powered-off": lambda internet: [internet[name].power_off() for name in ("lyon", "lyon2", "lyon3")],
}
SECTION = (ROOT / "docs/members/guide.md").read_text().split("\n## When a site goes away\n")[1].split("\n## ")[0]
# Each with what proves its result. `$RUN` is a folder of its own, here and in the bucket.
TRANSFERS = {
    "restic backup": ("restic backup $RUN/backup", "restic check --read-data; restic dump latest $RUN/backup | cmp - $RUN/backup"),
    "aws upload": ("aws $AWS_FLAGS s3 cp $RUN/a s3://ada-site/$RUN/a", "aws s3 cp s3://ada-site/$RUN/a - | cmp - $RUN/a"),
    "rclone upload": ("rclone copyto $RUN/b cobble:ada-site/$RUN/b", "rclone cat cobble:ada-site/$RUN/b | cmp - $RUN/b"),
    "aws download": ("aws $AWS_FLAGS s3 cp s3://ada-site/$RUN/old $RUN/c", "cmp $RUN/old $RUN/c"),
    "rclone download": ("rclone copyto cobble:ada-site/$RUN/old $RUN/d", "cmp $RUN/old $RUN/d"),
}
NEW_REQUESTS = {
    "aws": "aws s3 cp s3://ada-site/index.html -",
    "rclone": "rclone cat cobble:ada-site/index.html",
    "restic": "restic snapshots --no-lock",
}
WEBSITE = "https://www.ada.example/"
# Longer than Linux waits for a peer that has gone silent.
LONGEST = 1800


def shorten_timeouts(member):
    """Does what the members' guide says. The kernel's settings are those of the member's network namespace."""
    for name, value in re.findall(r"\b(RCLONE_\w+|AWS_MAX_ATTEMPTS)=(\w+)", SECTION):
        member.environment[name] = value
    member.environment["AWS_FLAGS"] = re.search(r"^aws (--cli.*) s3 ", SECTION, re.MULTILINE)[1]
    member.run(re.search(r"^\$ sudo (sysctl .*)", SECTION, re.MULTILINE)[1])


class Transfers:
    """Three uploads and two downloads of one member, of new data, all at once."""

    def __init__(self, member, megabytes):
        self.member, self.size = member, megabytes * 10**6
        self.setting = f"RUN={uuid.uuid4().hex[:8]}"
        member.run(
            f"{self.setting}; mkdir $RUN; for file in backup a b old; do head -c {self.size} /dev/urandom > $RUN/$file; done\n"
            "aws s3 cp $RUN/old s3://ada-site/$RUN/old"
        )

    def start(self):
        self.sent_before = self.sent()
        self.programs = {
            name: self.member.start(f"sh -c '{self.setting}; exec {command}'") for name, (command, _) in TRANSFERS.items()
        }

    def sent(self):
        return int(re.search(r"wan:(?:\s*\d+){8}\s+(\d+)", self.member.out("cat /proc/net/dev"))[1])

    def wait_until_under_way(self):
        """Until every tool has a connection, and the uploads have sent some of their bytes."""

        def is_under_way():
            connected = self.member.out(f"ss -Htp state established dst {ADDRESSES['lyon']}")
            has_begun = all(f"pid={program.pid}," in connected for program in self.programs.values())
            assert all(program.poll() is None for program in self.programs.values()), "a transfer ended too soon"
            return has_begun and self.sent() - self.sent_before > self.size / 2

        wait_for("the transfers to be under way", is_under_way)

    def finish(self):
        """Waits for them all, and checks every byte."""
        for name, program in self.programs.items():
            assert program.wait(LONGEST) == 0, f"the {name} of {self.member.name} failed"
        for _, proof in TRANSFERS.values():
            self.member.run(f"{self.setting}; {proof}")


def browser_at_lyon(internet):
    """One that is on Ada's website, and that has picked Lyon from the two sites which the name offers."""
    visitor = internet["visitor"]
    # On a crowded machine a new browser's first page outlasts its limit whatever the server does, so curl checks the server.
    for address in wait_for("the website's addresses", lambda: visitor.look_up("www.ada.example")):
        page = visitor.out(f"curl -sS --max-time 10 --resolve www.ada.example:443:{address} {WEBSITE} 2>&1")
        assert "<title>Ada</title>" in page, f"{address} answers {page}"

    def open_one():
        visit = internet.browser("visitor")
        page = wait_for("the browser", lambda: "timeout" not in (page := visit(WEBSITE)).get("error", "") and page)
        assert page["title"] == "Ada", page
        if "chromium" in visitor.out(f"ss -Htp state established dst {ADDRESSES['lyon']}"):
            return visit
        return visitor.end(visitor.programs[-1])

    return wait_for("a browser to pick lyon", open_one)


def last_failure(attempt, since, seconds, threads):
    """Starts an attempt every half second. Returns how long after `since` the last one to fail was started."""
    attempts = []
    while (now := time.monotonic()) < since + seconds:
        attempts.append((now - since, threads.submit(attempt)))
        time.sleep(0.5)
    failures = [at for at, succeeded in attempts if not succeeded.result()]
    return "never" if attempts[-1][0] in failures else f"after {max(failures, default=-0.5) + 0.5:.1f} s"


def measure(internet, fault, megabytes):
    plain, tuned = internet["member"], internet["other-member"]
    shorten_timeouts(tuned)
    for member in (plain, tuned, internet["visitor"]):
        member.run("restic init")
    transfers = {"default settings": Transfers(plain, megabytes), "the guide's settings": Transfers(tuned, megabytes)}
    # The visitor's line carries nothing else.
    visitor = internet["visitor"]
    new_browser = internet.browser("visitor")
    new_browser("about:blank")
    internet.wait_until_it_leads(HOME, {"lyon"})
    open_browser = browser_at_lyon(internet)
    for each in transfers.values():
        each.start()
    for each in transfers.values():
        each.wait_until_under_way()
    FAULTS[fault](internet)
    start = time.monotonic()

    def leads_elsewhere():
        return (addresses := visitor.look_up(HOME)) and ADDRESSES["lyon"] not in addresses

    def is_answered():
        return visitor.out(f"curl -s --max-time 3 https://{HOME}/ada-site/index.html").endswith("Hello")

    def tool(command, delay):
        time.sleep(delay)
        done = visitor.run(command, check=False, timeout=LONGEST)
        return f"{'fails after' if done.returncode else 'takes'} {time.monotonic() - start - delay:.1f} s"

    def ending(program):
        return f"{'FAILS' if program.wait(LONGEST) else 'ends'} after {time.monotonic() - start:.1f} s"

    def page(visit, delay):
        time.sleep(delay)
        loads = 1
        while visit(WEBSITE)["title"] != "Ada":
            loads += 1
            time.sleep(1)
        return f"takes {time.monotonic() - start - delay:.1f} s" + (f" and {loads} loads" if loads > 1 else "")

    with ThreadPoolExecutor(64) as threads:
        rows = {
            "The name leads only elsewhere": threads.submit(last_failure, leads_elsewhere, start, 40, threads),
            "Each new request succeeds within 3 s, with no retry": threads.submit(last_failure, is_answered, start, 40, threads),
            "A browser that was on the site, reloaded at once": threads.submit(page, open_browser, 0),
            "A browser that comes 15 s later": threads.submit(page, new_browser, 15),
        }
        for name, command in NEW_REQUESTS.items():
            rows |= {f"A new {name}, started {delay} s later": threads.submit(tool, command, delay) for delay in (0, 15)}
        for settings, each in transfers.items():
            rows |= {f"{name}, {settings}": threads.submit(ending, program) for name, program in each.programs.items()}
        what = {result: what for what, result in rows.items()}
        for result in as_completed(what):
            print(f"{what[result]:<56}{result.result()}", flush=True)
    internet.fault("heal 0")
    for each in transfers.values():
        each.finish()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=FAULTS, help="a choke is 2 Mbit/s with 2%% loss; without power, the router stays on")
    parser.add_argument("--megabytes", type=int, default=30, help="of each transfer")
    parser.add_argument("--round-trip-ms", default="40")
    options = parser.parse_args()
    with Internet(tempfile.mkdtemp()) as internet:
        internet.start("--round-trip-ms", options.round_trip_ms, "--mbit", 40).follow_guide()
        measure(internet, options.fault, options.megabytes)


if __name__ == "__main__":
    main()
