# mypy: allow-untyped-defs, no-check-untyped-defs
"""Writes that fail, and stay on one replica."""

from collections import Counter

from support.harness import each, eventually, need
from support.steps import answered


def held(node, path):
    status, body = answered(lambda: node.s3("GET", path))
    return body if status == 200 else status


def undone(node, wanted):
    """Counts the keys that hold something else, by what they should hold and what they do."""
    found = each(lambda path: held(node, path), wanted)
    return dict(Counter((right, got) for right, got in zip(wanted.values(), found) if right != got))


def undone_after_the_return_of(node, other, wanted):
    """A read through the node that was away meets its own replica, and spreads what that holds."""
    need(eventually(lambda: node.s3("GET", "/photos/none").status == 404, 30), "the node to return")
    undone(node, wanted)
    return undone(other, wanted)
