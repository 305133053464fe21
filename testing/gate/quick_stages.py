"""The stages of `./run test --quick`: the part of the gate that takes five minutes once everything is built."""

from prepare import VENV
from runner import COMPUTING, ROOT, WAITING, Shell, Stage
from stages import BUILDS, TIMELESS, lint, nextest, real_time, take_turns_if_narrow

# The exhaustive searches change only with their models, and take much of the time.
SEARCHES = "package(cobble-proofs) | binary(explorations)"
# Members' requests and operators' commands, without browsers, faults or older releases.
EVERYDAY = ("s3_*", "accounts", "admin_api", "commands", "conditional_writes", "iam", "links", "structure", "versions")


def scenarios(shell: Shell) -> None:
    nextest(shell, "--filterset", f"{TIMELESS} - ({SEARCHES})", PROPTEST_RNG_SEED=0)


def everyday(shell: Shell) -> None:
    files = [path for name in EVERYDAY for path in sorted(ROOT.glob(f"tests/test_{name}.py"))]
    workers = ("--numprocesses", max(len(shell.cores) * 3 // 4, 1), "--dist", "loadfile")
    shell.run(VENV / "bin/pytest", *files, *workers)


STAGES = [
    Stage("lints", lint, needs=["clients", "deny"], after=BUILDS, cores=COMPUTING),
    Stage("scenarios", scenarios, needs=["test-build"], cores=COMPUTING),
    Stage("real-time", real_time, needs=["product", "test-build"], cores=WAITING),
    Stage("everyday", everyday, needs=["clients", "product", "lab"], cores=WAITING),
]
take_turns_if_narrow(STAGES)
