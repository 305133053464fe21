"""The mark of a known issue excuses the failure that it names, and nothing else."""

import pytest

pytest_plugins = ["pytester"]


@pytest.mark.parametrize(
    "case, body, outcome",
    [
        ("fault", "assert False, 'it got 503'", "xfailed"),
        ("fault", "assert False, 'it got 200'", "failed"),
        ("fault", "raise OSError('it got 503')", "failed"),
        ("fault", "pass", "failed"),
        ("control", "assert False, 'it got 503'", "failed"),
        ("control", "pass", "passed"),
    ],
)
def test_only_the_named_failure_is_excused(pytester, case, body, outcome):
    pytester.makepyfile(f"""
        import pytest

        @pytest.mark.known_issue(1, "got 503")
        @pytest.mark.parametrize("case", ["{case}"])
        def test_it(case):
            {body}
    """)
    pytester.runpytest("-p", "known_issues").assert_outcomes(**{outcome: 1})


@pytest.mark.parametrize("slow, code", [("", "USAGE_ERROR"), ("@pytest.mark.slow", "OK")])
def test_only_a_slow_test_may_fail_by_chance(pytester, slow, code):
    pytester.makepyfile(f"""
        import pytest

        {slow}
        @pytest.mark.known_issue(1, "got 503", by_chance=True)
        def test_it():
            pass
    """)
    assert pytester.runpytest("-p", "known_issues").ret == pytest.ExitCode[code]
