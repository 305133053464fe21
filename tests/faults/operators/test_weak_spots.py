"""States that last until an operator acts, in which every node that runs is well and yet a site cannot be spared."""

from support.cuts import cut_between
from support.harness import Node, eventually, need
from support.steps import PUBLIC, doctors_findings, kill


def can_be_lost(node):
    return {site["zone"] for site in node.status()["zones"] if site["can_be_lost"]}


def finds(node, kind):
    return any(name.startswith(f"{kind}:") for name in doctors_findings(node))


def test_the_only_relay_between_two_sites_is_not_called_expendable(new_cluster):
    cluster = new_cluster()
    _, gent, porto = cluster.nodes
    with cut_between((gent, porto)):
        for node in cluster.nodes:
            assert eventually(lambda: can_be_lost(node) == {"gent", "porto"}, 60), node.headline()
        assert eventually(lambda: finds(gent, "only_relay"), 60)
    assert eventually(cluster.is_whole, 60)


def test_doctor_names_a_node_of_the_layout_that_has_changed_its_site_or_was_expelled(new_cluster):
    lyon, _, porto = new_cluster().nodes
    assert not finds(lyon, "site_changed") and not finds(lyon, "node_shut_out")
    porto.stop()
    settings = porto.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace('zone = "porto"', 'zone = "lyon"'))
    porto.start()
    assert eventually(lambda: finds(lyon, "site_changed"), 60)
    need(eventually(lambda: lyon.cli("expel", porto.cli("id").strip(), "--yes"), 60), "an expulsion")
    assert eventually(lambda: finds(lyon, "node_shut_out"), 60)


def test_settings_and_keys_change_without_a_named_pair_that_is_half_of_the_sites(new_cluster):
    """The pair has the site whose name comes first, and too little room to share a partition."""
    cluster = new_cluster(zones=("lyon", "gent", "porto"))
    lyon, gent, porto = cluster.nodes
    for node in (lyon, gent):
        settings = node.dir / "cobble.toml"
        settings.write_text(settings.read_text().replace('capacity = "100', 'capacity = "400'))
        node.restart()
    aalst = Node(cluster, "aalst")
    need(aalst.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    aalst.start()
    need(eventually(lambda: lyon.cli("layout", "together", "porto", "aalst"), 60), "the pair to be named")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 60) and lyon.cli("wait"), "the new layout")
    need("No partition is in both" in lyon.cli("layout", "show"), "the pair to share no partition")
    kill(porto, aalst)
    need(eventually(lambda: "aalst and porto are away" in lyon.headline(), 60), "both to be missed")
    assert eventually(lambda: lyon.s3("PUT", "/photos?acl", b"", PUBLIC).status == 200, 30)
    assert eventually(lambda: lyon.cli("key", "rotate", "--account", "photos"), 30)
