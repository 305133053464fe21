"""A node catches up and mends its blocks with no command, and says how far it has got."""

import os
import re

from harness import wait_for

MIB = 1 << 20


def behind(observer, node_id):
    return next(node["behind"] for node in observer.status()["nodes"] if node["id"] == node_id)


def test_status_and_metrics_show_how_far_a_node_is_behind_and_it_resumes_after_a_kill(new_cluster):
    cluster = new_cluster(partitions=16).form()
    (lyon, _, porto), s3, bucket = cluster.nodes, cluster.s3(), cluster.new_bucket()
    porto_id, settings = porto.id, porto.dir / "cobble.toml"
    porto.kill()
    for number in range(60):
        s3.put_object(Bucket=bucket, Key=f"k{number}", Body=os.urandom(MIB // 4))
    uncapped = settings.read_text()
    settings.write_text(f"site_receive_mbit = 1\n{uncapped}")
    porto.start()

    wait_for("an estimate", lambda: (behind(lyon, porto_id) or {}).get("seconds_left"))
    wait_for(
        "status to say so",
        lambda: re.search(r"porto .* \d+ blocks behind, about \d+ \w+ left", lyon.cli("status").stdout),
    )
    wait_for("the metrics", lambda: porto.gauge("blocks_missing") > 0 and porto.gauge("catch_up_seconds_left") > 0)

    porto.kill()
    settings.write_text(uncapped)
    porto.start()
    porto.wait_ready()
    wait_for("every block", lambda: [entry["blocks_missing"] for entry in porto.entries()] == [0] * 60)
    wait_for("status to be calm", lambda: behind(lyon, porto_id) is None)


def test_the_scrub_mends_a_rotten_block_that_nobody_reads(new_cluster):
    cluster = new_cluster(settings='[tuning]\nblock_scrub_interval = "2s"', partitions=16).form()
    porto, body = cluster.nodes[2], os.urandom(MIB // 4)
    cluster.s3().put_object(Bucket=cluster.new_bucket(), Key="k", Body=body)

    def pack_with_the_block(node=porto):
        return next((pack for pack in (node.dir / "blocks").glob("*.pack") if body in pack.read_bytes()), None)

    # Until then a peer may fetch it from here, and so find the damage first.
    wait_for("the third copy", lambda: all(map(pack_with_the_block, cluster.nodes)))
    pack = pack_with_the_block()
    middle = pack.read_bytes().index(body) + len(body) // 2
    with open(pack, "r+b") as file:
        file.seek(middle)
        file.write(bytes(64))
    wait_for("the scrub to find it", lambda: "is damaged" in porto.log.read_text())
    wait_for("a good copy", pack_with_the_block)
    assert porto.gauge("blocks_scrubbed") > 0
