"""Delays and the webhook, set once for the whole cluster."""

import pytest
from harness import wait_for


@pytest.mark.parametrize(
    ("setting", "cause"),
    [
        ("stand_in_after=15", "not a duration"),
        ("replace_node_after=3s", "at least 1m"),
        ("replace_site_after=1M", "minutes or months"),
        ("webhook=chat.example.org/secret", "https://HOST"),
    ],
)
def test_a_value_that_cannot_work_is_refused_with_its_cause(cluster, setting, cause):
    refused = cluster.nodes[0].cli("settings", "set", setting, check=False)
    assert refused.returncode and cause in refused.stderr


def test_a_delay_of_the_cluster_goes_before_each_nodes_own_with_no_restart(new_cluster):
    own = '[tuning]\nstand_in_after = "2s"'
    cluster = new_cluster(partitions=16, settings=own).form(["lyon", "gent", "porto", "porto"])
    lyon, gent, _, dead = cluster.nodes
    gent.cli("settings", "set", "stand_in_after=1h")
    dead_id = dead.id
    dead.kill()

    def row():
        return next(node for node in lyon.status()["nodes"] if node["id"] == dead_id)

    wait_for("the node to be missed", lambda: not row()["up"])
    with pytest.raises(AssertionError, match="stand-ins"):
        wait_for("stand-ins", lambda: row()["partitions_with_stand_ins"], patience=15)
    gent.cli("settings", "unset", "stand_in_after")
    wait_for("stand-ins", lambda: row()["partitions_with_stand_ins"])
