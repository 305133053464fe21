"""Follows docs/operators/stolen-node.md to its end, and then checks what it promises to members and denies to the thief."""

import json
import re

import pytest
from harness import ROOT, wait_for
from members import Members, refusal
from test_operators_guide import ONLY_LOOKS, Operator, steps
from wire import send

PAGE = (ROOT / "docs/operators/stolen-node.md").read_text()


def succeeds(step):
    try:
        step()
    except AssertionError:
        return False
    return True


@pytest.mark.parametrize("thief_fights", [False, True])
def test_the_procedure_to_its_end(new_cluster, thief_fights):
    cluster = new_cluster(partitions=64).form()
    lyon, gent, porto = cluster.nodes
    members, old_keys = Members(cluster), {"tests": cluster.key, "ada": cluster.new_key("ada")}
    members.work(cluster.nodes)
    members.wait_converged(cluster.nodes)
    ada = cluster.s3(key=old_keys["ada"])
    ada.create_bucket(Bucket="ada")
    ada.put_object(Bucket="ada", Key="public", Body=b"hello", ACL="public-read")

    if thief_fights:
        den = cluster.blank("den")
        den.init("--join", porto.cli("invite").stdout.strip())
        den.start()
        wait_for("lyon to hear of the thief's node", lambda: len(lyon.status()["nodes"]) == 4)
        old_keys["mallory"] = porto.json("key", "create", "mallory")
        porto.cli("expel", gent.id, "--yes")
        den.kill()
    porto.kill()

    operator, typed = Operator(cluster), 0
    operator.machines = {"lyon": lyon, "gent": gent}
    for section in PAGE.split("\n## "):
        for machine, command, shown in steps(section):
            typed += 1
            if section.startswith("2.") and not thief_fights:
                continue
            if command.startswith(ONLY_LOOKS):
                # The node may be restarting.
                wait_for(f"`{command}`", lambda: succeeds(lambda: operator.type(machine, command, shown)))
            elif command.startswith("cobble expel") and thief_fights:
                with pytest.raises(AssertionError, match="no quorum"):
                    operator.type(machine, command, shown)
            else:
                operator.type(machine, command, shown)
    assert typed == len(re.findall(r"^\w+\$ sudo", PAGE, re.MULTILINE))

    assert thief_fights or ("expel node", porto.id[:8]) in [(act["action"], act["subject"]) for act in gent.json("audit")]
    honest = [lyon, gent, operator.machines["porto2"]]
    new_keys = {key["account"]: key for key in json.loads((cluster.dir / "new-keys.json").read_text())}
    assert new_keys.keys() == old_keys.keys()
    cluster.key = new_keys["tests"]
    members.check(honest)
    members.work(honest)
    members.wait_converged(honest)
    for node in honest:
        assert {listed["id"] for listed in node.status()["nodes"]} == {node.id for node in honest}
        assert [it["Name"] for it in cluster.s3(node, new_keys["ada"]).list_buckets()["Buckets"]] == ["ada"]
        assert send("GET", f"{node.s3_url}/ada/public").body == b"hello"
        for key in old_keys.values():
            assert refusal(cluster.s3(node, key).list_buckets)[0] == 403

    # The stolen node still takes the old keys, but nobody hears it.
    porto.start()
    stolen = cluster.s3(porto, old_keys["tests"])
    assert refusal(lambda: stolen.put_object(Bucket=members.bucket, Key="0/0", Body=b"defaced"))[0] == 503
    members.check(honest)
