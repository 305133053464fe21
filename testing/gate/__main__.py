"""What `./run test` does once the system's packages are there."""

import argparse
import sys
import time

import long_stages
import prepare
import quick_stages
import stages
from runner import report, run_stages, with_needs


def main() -> int:
    names = {"gate": [it.name for it in stages.STAGES], "long": [it.name for it in long_stages.STAGES]}
    parser = argparse.ArgumentParser(
        prog="./run test", epilog=f"Stages: {', '.join(names['gate'])}. Of --long: {', '.join(names['long'])}."
    )
    parser.add_argument("stages", nargs="*", help="only these, and the builds that they need")
    length = parser.add_mutually_exclusive_group()
    length.add_argument("--long", action="store_true", help="the tests that take hours, or draw anew in each run")
    length.add_argument("--quick", action="store_true", help="the part that takes five minutes once all is built")
    parser.add_argument("--spent", type=float, default=0, help=argparse.SUPPRESS)
    options = parser.parse_args()
    short = quick_stages.STAGES if options.quick else stages.STAGES
    known = prepare.STAGES + short + long_stages.STAGES
    if unknown := set(options.stages) - {stage.name for stage in known}:
        parser.error(f"there is no stage {unknown.pop()!r}. --help names them")
    chosen = with_needs(known, options.stages or [it.name for it in (long_stages.STAGES if options.long else short)])
    start = time.monotonic() - options.spent
    return 0 if report(chosen, run_stages(chosen, start), start) else 1


if __name__ == "__main__":
    sys.exit(main())
