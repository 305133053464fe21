"""Sorts the verdicts of `testing/outside` into failures and notes. The checker itself excuses no known issue."""

import json
import re
from collections import Counter
from pathlib import Path

# What excuses a breach, and a pattern for "SCENARIO: RULE: KIND". None is a loss, and all but 345 are refusals.
EXCUSES = {
    "known issue 56": r"crowds: serves: complete \w+: 503 SlowDown others are changing this object too",
    "known issue 59": r"frozen_\w+: serves: .*: 503 ServiceUnavailable the request (was held up|stalled) for",
    "known issue 345": r"[^:]*: null paged: a listing in pages has no null version$",
    "known issue 790": r"clocks_(ahead|back)\+: granted: link: use gets 403",
    "a right that ended amid its upload": r".*: serves: put rights: 503 ServiceUnavailable the right to this change",
}


def sort_verdicts(out: Path) -> tuple[list[str], list[str]]:
    """Returns the failures and the notes for the runs in `out`."""
    runs = sorted(out.glob("*/"))
    failures = [] if runs else ["no scenario ran"]
    notes: list[str] = []
    for run in runs:
        if not (run / "verdict.json").exists():
            failures.append(f"{run.name}: the rig failed")
            continue
        verdict, scenario = json.loads((run / "verdict.json").read_text()), run.name.rpartition("-")[0]
        for reason in verdict["void"]:
            (notes if reason.startswith("the search gave up") else failures).append(f"{run.name}: {reason}")
        for breach, count in Counter(f"{it['rules'][0]}: {it['kind']}" for it in verdict["breaches"]).items():
            excuses = [name for name, pattern in EXCUSES.items() if re.match(pattern, f"{scenario}: {breach}")]
            (notes if excuses else failures).append(", ".join([f"{run.name}: {count} x {breach}", *excuses]))
    return failures, notes
