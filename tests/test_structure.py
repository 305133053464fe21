"""Inside a crate, no folder is part of a cycle. Between crates, the compiler sees to that.

A part is a folder or a file directly under `src/`. One part uses another if it names something by a path, or calls a
method that the other adds to a type of the crate's root, such as `Table`. The root itself may use and be used by all.
"""

import re
from pathlib import Path

import pytest

CRATES = sorted(path.parent for path in (Path(__file__).parent.parent / "crates").glob("*/src"))
ROOTS = ("lib", "main")
NOT_SHIPPED = {"tests", "mutants"}
USE = re.compile(r"\buse ([^;]*);")


def code_of(path):
    """Without comments, strings and tests."""
    text = re.split(r"^#\[cfg\(test\)\]\nmod \w+ \{", path.read_text(), flags=re.M)[0]
    return re.sub(r'//.*|"(?:[^"\\\n]|\\.)*"', "", text)


def paths_in(tree):
    """`a::{b, c::d}` gives `a::b` and `a::c::d`."""
    while group := re.search(r"([\w:]*)\{([^{}]*)\}", tree):
        items = [group[1] + item.strip() for item in group[2].split(",") if item.strip()]
        tree = tree[: group.start()] + ", ".join(items) + tree[group.end() :]
    return [path.strip() for path in tree.split(",")]


def uses_between(files):
    """From each file's path under `src/` and its code: for each part, the others that it uses, with an example."""
    part_of = lambda path: path.parts[0].removesuffix(".rs")
    parts = {part_of(path) for path in files} - set(ROOTS)
    root = "".join(code for path, code in files.items() if part_of(path) in ROOTS)
    owners = {part: part for part in parts}
    for path in (path for tree in USE.findall(root) for path in paths_in(tree)):
        first, *rest = re.sub(r"^(self|crate)::", "", path).split("::")
        if first in parts and rest:
            owners[rest[-1].split(" as ")[-1]] = first
    types = "|".join(re.findall(r"\bstruct (\w+)", root)) or "$^"
    methods = {}
    for path, code in files.items():
        for block in re.findall(rf"^impl (?:{types}) \{{(.*?)^\}}", code, flags=re.M | re.S):
            methods |= dict.fromkeys(re.findall(r"^    pub.* fn (\w+)", block, flags=re.M), part_of(path))

    uses = {part: {} for part in parts}
    for path, code in files.items():
        depth = len(path.parts) - (path.name == "mod.rs")
        named = [path for tree in USE.findall(code) for path in paths_in(tree)] + re.findall(r"\w+(?:::\w+)+", code)
        from_root = (re.match(rf"(?:crate::|{'super::' * depth})(\w+)", name) for name in named)
        found = [(owners.get(name[1]), name.string) for name in from_root if name]
        is_inside = re.search(rf"^impl (?:{types}) ", code, flags=re.M)
        receivers = types.lower() + ("|self" if is_inside else "")
        found += [(methods.get(name), f"{name}()") for name in re.findall(rf"\b(?:{receivers})\s*\.(\w+)\(", code)]
        for other, what in found:
            if other in parts and part_of(path) in parts - {other}:
                uses[part_of(path)].setdefault(other, f"{path} uses {what}")
    return uses


def cycles(files):
    """For each folder that is in a cycle, the shortest one."""
    uses, found = uses_between(files), {}
    for folder in {path.parts[0] for path in files if len(path.parts) > 1}:
        ways, queue = {}, [(folder, [])]
        for part, way in queue:
            for other in uses[part].keys() - ways.keys():
                ways[other] = [*way, uses[part][other]]
                queue.append((other, ways[other]))
        if folder in ways:
            found[folder] = "; ".join(ways[folder])
    return found


@pytest.mark.parametrize("crate", CRATES, ids=lambda crate: crate.name)
def test_no_folder_is_part_of_a_cycle(crate):
    paths = (path.relative_to(crate / "src") for path in (crate / "src").rglob("*.rs"))
    shipped = (path for path in paths if not NOT_SHIPPED & set(path.with_suffix("").parts))
    found = cycles({path: code_of(crate / "src" / path) for path in shipped})
    assert not found


@pytest.mark.parametrize("upwards", ["use crate::{Node, high::{a, b}};", "use crate::Shown;", "node.decide();", ""])
def test_a_cycle_is_found_by_path_by_export_and_by_method(upwards):
    files = {
        Path("lib.rs"): "pub use self::high::Shown;\npub struct Node;",
        Path("high/mod.rs"): "use super::low::Row;\nimpl Node {\n    pub fn decide(&self) {}\n}",
        Path("low/rows.rs"): upwards,
    }
    assert len(cycles(files)) == (2 if upwards else 0)
