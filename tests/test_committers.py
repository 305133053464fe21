"""Table formats and embedded databases lose no commit. The writers and the checks are in committers.py."""

import sys

import committers
import pytest
from harness import run

IN_A_NAMESPACE = ("unshare", "--map-root-user", "--net")


@pytest.mark.parametrize("program", committers.PROGRAMS)
def test_writers_at_three_sites_commit_through_a_cut(program):
    if run(*IN_A_NAMESPACE, "true", check=False).returncode != 0:
        pytest.skip("this machine does not allow network namespaces")
    print(run(*IN_A_NAMESPACE, sys.executable, committers.__file__, "race", program, timeout=550).stderr)
