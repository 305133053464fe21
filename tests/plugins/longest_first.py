"""Runs the files with the longest tests first, so that no worker begins one when the others are about to end."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addini("longest", "the files to begin with, in this order", type="args")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    ranks = {name: rank for rank, name in enumerate(config.getini("longest"))}
    items.sort(key=lambda item: ranks.get(item.path.name, len(ranks)))
