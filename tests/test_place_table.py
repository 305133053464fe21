"""The place table, with which a full node finds bodies. These stores are small, so a setting turns it on."""

import os

from harness import wait_for
from members import Members, read
from stored_data import switch_format
from test_mixed_releases import previous_release, upgrade

# Without the caches of bodies, a wrong place would show at once.
TUNING = 'always_place_table = true\nvalue_cache = "0MiB"\ngateway_cache = "0MiB"\n'


def wait_until_every_entry_has_its_place(cluster):
    for node in cluster.nodes:
        wait_for("the place table", lambda node=node: node.gauge("places_in_memory") == node.gauge("entries") > 0)


def test_a_store_of_the_last_release_is_served_through_it_after_the_switch_a_kill_and_a_restart(new_cluster):
    cluster = previous_release(new_cluster)
    (lyon, gent, porto), members = cluster.nodes, Members(cluster, count=2)
    bucket, bodies = cluster.new_bucket(), {}

    def write(numbers):
        """Enough to fill a log, whose values are then moved to a sorted file."""
        s3 = cluster.s3(gent)
        for key in map(str, numbers):
            bodies[key] = os.urandom(12_000)
            s3.put_object(Bucket=bucket, Key=key, Body=bodies[key])

    def check():
        wait_until_every_entry_has_its_place(cluster)
        members.check(cluster.nodes)
        for node in cluster.nodes:
            s3 = cluster.s3(node)
            assert [key for key, body in bodies.items() if read(s3, bucket, key) != body] == []

    def sorted_files():
        return {file.name for file in lyon.dir.glob("meta/rows/values/*.values")}

    write(range(150))
    members.work(cluster.nodes, steps=8)
    for node in cluster.nodes:
        upgrade(cluster, node)
    switch_format(cluster)
    assert lyon.gauge("places_in_memory") == 0
    for node in cluster.nodes:
        node.stop()
        file = node.dir / "cobble.toml"
        file.write_text(file.read_text().replace("\n[tuning]\n", "\n") + "\n[tuning]\n" + TUNING)
        node.start()
        cluster.wait_ready()
    check()

    # Lyon replays its log, and catches up on overwrites and deletions while it loads the table.
    members.work([gent, porto], steps=8, meanwhile=lyon.kill)
    write(range(50))
    before = sorted_files()
    members.work([gent, porto], steps=8, meanwhile=lyon.start)
    cluster.wait_ready()
    write(range(25, 200))
    wait_for("values to be moved", lambda: sorted_files() - before)
    members.wait_converged(cluster.nodes)
    check()

    # Every answer now rests on Lyon.
    porto.kill()
    lyon.stop()
    lyon.start()
    lyon.wait_ready()
    members.work([lyon, gent], steps=8)
    porto.start()
    cluster.wait_ready()
    check()
