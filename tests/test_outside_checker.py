"""The judge in `testing/outside/` can fail, and so can the stage of `--long` that runs it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

TESTING = Path(__file__).resolve().parent.parent / "testing"
sys.path.append(str(TESTING / "gate"))
from outside_verdicts import sort_verdicts  # noqa: E402

HELD_UP = "put quiet: 503 ServiceUnavailable the request was held up for long"


def test_the_judge_passes_each_true_record_and_fails_its_doctored_twin():
    subprocess.run([sys.executable, "-B", TESTING / "outside/doctored.py"], check=True)


@pytest.mark.parametrize(
    "scenario, breaches, void, failures, notes",
    [
        ("calm", [], [], 0, 0),
        ("frozen_gateway", [("serves", HELD_UP)], [], 0, 1),
        ("calm", [("serves", HELD_UP)], [], 1, 0),
        ("frozen_gateway", [("serves", HELD_UP), ("read", "a stale read")], [], 1, 1),
        ("crowds", [], ["the search gave up on plain/hot/crowded"], 0, 1),
        ("calm", [], ["the scenario did not run to its end"], 1, 0),
    ],
)
def test_the_stage_excuses_a_known_refusal_only_in_its_scenario(tmp_path, scenario, breaches, void, failures, notes):
    (run := tmp_path / f"{scenario}-1").mkdir()
    verdict = {"breaches": [{"rules": [rule], "kind": kind} for rule, kind in breaches], "void": void}
    (run / "verdict.json").write_text(json.dumps(verdict))
    assert [*map(len, sort_verdicts(tmp_path))] == [failures, notes]


def test_the_stage_fails_without_a_verdict(tmp_path):
    assert sort_verdicts(tmp_path) == (["no scenario ran"], [])
    (tmp_path / "calm-1").mkdir()
    assert sort_verdicts(tmp_path) == (["calm-1: the rig failed"], [])
