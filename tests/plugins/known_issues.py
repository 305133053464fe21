"""The marks `known_issue` and `slow`, for the tests here and for those in `faults/`."""

import re

import pytest


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "known_issue(number, failure): shows that issue of docs/known-issues.md")
    config.addinivalue_line("markers", "slow: takes minutes, needs real root, or shows a known issue only by chance")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """A test of a known issue must fail, by an assertion whose message matches the regular expression `failure`.

    So the mark excuses no other assertion, no fault that could not be staged, and no control. Only a `slow` test may
    say `by_chance=True`, and then pass.
    """
    for item in items:
        if not (mark := item.get_closest_marker("known_issue")):
            continue
        if len(mark.args) != 2:
            raise pytest.UsageError(f'{item.nodeid}: name the failure too, as in known_issue(2, "the key holds")')
        (number, failure), is_certain = mark.args, not mark.kwargs.get("by_chance")
        if not is_certain and not item.get_closest_marker("slow"):
            raise pytest.UsageError(f"{item.nodeid}: make it fail every time, or mark it as `slow`")
        if not re.search(r"[\[-]control[]-]", item.name):
            expected = pytest.RaisesExc(AssertionError, match=failure)
            item.add_marker(pytest.mark.xfail(reason=f"known issue {number}", raises=expected, strict=is_certain))
