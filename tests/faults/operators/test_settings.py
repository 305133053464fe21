"""Folders whose cobble.toml is wrong, or gone."""

import pytest
from support.harness import Node, eventually, need


@pytest.mark.parametrize("wrong,has_layout", [(15, True), (17, True), (15, False)])
def test_a_node_with_the_wrong_number_of_partitions_stops_and_says_which_is_right(new_cluster, wrong, has_layout):
    cluster = new_cluster(partitions=16)
    lyon, _, porto = cluster.nodes
    objects = lyon.store("small", 10, 1000)
    need(eventually(lambda: (porto.dir / "peers").exists(), 60), "porto to know its peers")
    porto.stop()
    if not has_layout:
        porto.wipe("meta", "blocks")
    settings = porto.dir / "cobble.toml"
    right = settings.read_text()
    settings.write_text(right.replace("partitions = 16", f"partitions = {wrong}"))
    porto.start()
    assert eventually(porto.process.poll, 60), "it keeps running"
    assert "put `partitions = 16` there" in porto.log.read_text()

    settings.write_text(right)
    porto.start()
    assert eventually(cluster.is_whole, 60)
    assert not porto.wrong_reads(objects)


def test_init_refuses_a_folder_that_holds_data_and_takes_a_new_file_system(new_cluster):
    cluster = new_cluster()
    porto, token = cluster.nodes[2], cluster.invite()
    porto.stop()
    (porto.dir / "cobble.toml").unlink()
    assert not porto.init("--capacity", "1GB")
    assert not porto.init("--capacity", "1GB", "--join", token)
    assert not (porto.dir / "cobble.toml").exists()

    new = Node(cluster, "graz")
    for mount_point in (new.dir, new.dir / "meta", new.dir / "blocks"):
        (mount_point / "lost+found").mkdir(parents=True)
    assert new.init("--capacity", "1GB", "--join", token)
