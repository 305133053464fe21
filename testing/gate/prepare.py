"""The stages that install the tests' tools from their lock files, and build everything once."""

import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from runner import COMPUTING, LOGS, ROOT, TARGET, Shell, Stage

# The same as in `./run`, or RocksDB would be built again.
CARGO_FLAGS = ("--release", "--ignore-rust-version", "--locked")
ALL_TESTS = (*CARGO_FLAGS, "--workspace", "--config", ".config/quick-build.toml")
NEXTEST, DENY = "0.9.143", "0.22.3"
VENV, CONDA = TARGET / "venv", TARGET / "conda"
NPM_PROJECTS = ("page", "tests/javascript", "tests/provider")
# With these nextest needs no cargo, and so does not wait for the lints' lock on target/.
BUILT_TESTS = ("--binaries-metadata", LOGS / "binaries.json", "--cargo-metadata", LOGS / "cargo.json")


def succeeds(*command: str) -> bool:
    return subprocess.run(command, cwd=ROOT, capture_output=True).returncode == 0


def is_copy(copy: Path, original: Path) -> bool:
    return copy.exists() and copy.read_bytes() == original.read_bytes()


def install_cargo_tool(shell: Shell, name: str, version: str) -> bool:
    """Unoptimised, they build in minutes of one core, and are fast enough."""
    install = ("cargo", "install", "--debug", "--locked", "--ignore-rust-version", f"cargo-{name}@{version}")
    return succeeds("cargo", name, "--version") or shell.run(*install)


def install_clients(shell: Shell) -> None:
    """A copy of each lock file marks what has been installed from it."""
    lock, mark, pip = ROOT / "tests/requirements.txt", VENV / "requirements.txt", VENV / "bin/pip"
    if (
        not is_copy(mark, lock)
        and shell.run(sys.executable, "-m", "venv", VENV)
        and shell.run(pip, "install", "--quiet", "--no-deps", "--requirement", lock)
        and shell.run(pip, "check")
    ):
        shutil.copy(lock, mark)
    lock, mark = ROOT / "tests/requirements-newest.txt", VENV / "newest/requirements.txt"
    if not is_copy(mark, lock):
        shutil.rmtree(mark.parent, ignore_errors=True)
        if shell.run(pip, "install", "--quiet", "--no-deps", "--target", mark.parent, "--requirement", lock):
            shutil.copy(lock, mark)
    for project in NPM_PROJECTS:
        lock, mark = ROOT / project / "package-lock.json", ROOT / project / "node_modules/installed.json"
        if not is_copy(mark, lock) and shell.run("npm", "ci", cwd=ROOT / project):
            shutil.copy(lock, mark)
    install_conda_programs(shell)


def install_conda_programs(shell: Shell) -> None:
    """Debian 12 has no micromamba. Without it, the tests that need these programs are skipped."""
    wanted, mark = ROOT / "tests/conda-forge.txt", CONDA / "installed.txt"
    if is_copy(mark, wanted):
        return
    if not shutil.which("micromamba"):
        shell.notes.append("micromamba is not installed, so the programs in tests/conda-forge.txt are NOT tested")
        return
    shutil.rmtree(CONDA, ignore_errors=True)
    channel = ("--override-channels", "--channel", "conda-forge")
    if shell.run("micromamba", "create", "--yes", "--quiet", "--prefix", CONDA, *channel, "--file", wanted):
        shutil.copy(wanted, mark)


def last_release() -> str:
    """The one from which a cluster comes to this version."""
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    releases = map(str.split, (ROOT / "testing/formats/releases.txt").read_text().splitlines())
    *_, word, commit = [release for release in releases if release[0] != version][-1]
    if word != "commit":
        raise ValueError("each line of testing/formats/releases.txt must end with `commit` and its hash")
    return commit


def previous_binary() -> Path:
    return TARGET / "release/previous" / last_release()


def build_previous(shell: Shell) -> None:
    commit, binary = last_release(), previous_binary()
    if binary.exists():
        return
    if not succeeds("git", "cat-file", "-e", f"{commit}^{{commit}}"):
        shell.notes.append(f"this clone lacks {commit}, so upgrades are NOT tested from it, only from its format")
        return
    # It shares the libraries. Its profile differs, so cargo never takes its crates for the present ones.
    apart = (f'--config=build.build-dir="{TARGET}"', '--config=profile.release.debug="line-directives-only"')
    with tempfile.TemporaryDirectory() as folder:
        source = Path(folder)
        places = ("--manifest-path", source / "Cargo.toml", "--target-dir", source / "out")
        if (
            shell.run("git", "archive", "--output", source / "all.tar", commit)
            and shell.run("tar", "--extract", "--touch", "--file", "all.tar", cwd=source)
            and shell.run("cargo", "build", *CARGO_FLAGS, "--package", "cobble", *places, *apart)
        ):
            shutil.rmtree(binary.parent, ignore_errors=True)
            binary.parent.mkdir()
            shutil.move(source / "out/release/cobble", binary)


def build_product(shell: Shell) -> None:
    """One package only: building the whole workspace would turn on the simulator's features in the product."""
    shell.run("cargo", "build", *CARGO_FLAGS, "--package", "cobble", "--timings")


def build_lab(shell: Shell) -> None:
    """Asked for by way of its tests, it shares every library with the other tests."""
    shell.run("cargo", "test", *ALL_TESTS, "--no-run", "--test", "lab", "--timings")


def build_tests(shell: Shell) -> None:
    """This also builds the simulator's program."""
    if shell.run("cargo", "nextest", "run", *ALL_TESTS, "--no-run", "--timings"):
        as_json = ("--list-type", "binaries-only", "--message-format", "json")
        with (LOGS / "binaries.json").open("w") as binaries, (LOGS / "cargo.json").open("w") as packages:
            shell.run("cargo", "nextest", "list", *ALL_TESTS, *as_json, to=binaries)
            shell.run("cargo", "metadata", "--locked", "--format-version", 1, to=packages)


# Cargo builds one thing at a time in one folder. So the programs come first, and are tested while the rest is built.
STAGES = [
    Stage("clients", install_clients),
    Stage("nextest", lambda shell: install_cargo_tool(shell, "nextest", NEXTEST)),
    Stage("deny", lambda shell: install_cargo_tool(shell, "deny", DENY)),
    Stage("product", build_product),
    Stage("lab", build_lab, after=["product"]),
    Stage("last-release", build_previous, after=["product", "lab"]),
    Stage("test-build", build_tests, needs=["nextest"], after=["product", "lab", "last-release"], cores=COMPUTING),
]
