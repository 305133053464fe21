"""For tests that need a program which `./run test` does not install."""

import shutil

import pytest


def needs_program(name: str) -> pytest.MarkDecorator:
    return pytest.mark.skipif(not shutil.which(name), reason=f"{name} is not installed")
