"""A join token that is used up stays so when the folder of the node that made it is put back."""

from absences import row_of
from harness import Node, eventually, need, with_control
from steps import run


@with_control
def test_a_backup_revives_no_join_token(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    token = cluster.invite()
    lyon.stop()
    run("cp", "-a", lyon.dir / "meta", backup := cluster.root / "backup")
    lyon.start()

    def joins(zone):
        node = Node(cluster, zone)
        need(node.init("--capacity", "1GB", "--join", token), "`init` to work")
        node.start()
        return eventually(lambda: row_of(node, gent), 20)

    need(joins("graz"), "the token's one use")
    lyon.stop()
    if not control:
        lyon.wipe("meta")
        backup.rename(lyon.dir / "meta")
    lyon.start()
    need(eventually(lambda: lyon.status().get("safety") == "safe", 60), "lyon to count again")
    assert not joins("oslo"), "a token for one use has let a second node in"
