"""The guides' steps after the theft of a key or of a disk."""

import base64
import json
import os
import re
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from blake3 import blake3
from support.absences import id_of
from support.buckets import versions_and_markers
from support.harness import eventually, known_issue, need, slow, with_control
from support.iam_calls import call, key_in
from support.locks import default_of
from support.passkeys import Passkey, allow_passkeys, encoded, invited_member, token_in
from support.steps import FOUR_SITES, done, texts

GUIDE = Path(__file__).parents[3] / "docs/members/guide.md"


@slow
@with_control
def test_the_guide_rescues_a_protected_backup_whatever_the_thief_deletes(lyon, tmp_path, control):
    """A backup with versioning has been pruned, and is then protected. The thief does as in the guide's drill, but
    spares the old versions under `index/` and `locks/`. The member runs the commands that are read from the guide."""
    key, address, bucket = lyon.cluster.key, f"http://127.0.0.1:{lyon.port}", "ada-drill"
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENV_AUTH": "true", "ENDPOINT": address}
    env = {f"RCLONE_CONFIG_COBBLE_{name}": value for name, value in remote.items()}
    env |= {"AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key, "AWS_ENDPOINT_URL": address}
    env |= {
        "AWS_DEFAULT_REGION": "us-east-1",
        "RESTIC_PASSWORD": "a phrase",
        "HOME": str(tmp_path),
        "PATH": os.environ["PATH"],
    }

    def shell(script):
        return subprocess.run(
            ["bash", "-ec", script], cwd=tmp_path, env=env, capture_output=True, text=True, timeout=120
        )

    (photos := tmp_path / "photos").mkdir()
    for number in range(20):
        (photos / f"{number}.jpg").write_bytes(os.urandom(50_000))
    done(lyon.s3("PUT", f"/{bucket}", headers={"x-cobble-versioning": "Enabled"}))
    restic = f"restic --no-cache -r s3:{address}/{bucket}"
    ran = shell(f"{restic} init; {restic} backup photos; rm photos/1*; {restic} backup photos")
    need(ran.returncode == 0, f"backups: {ran.stderr}")
    need(shell(f"{restic} forget --keep-last 1 --prune --max-unused 0").returncode == 0, "a prune")
    done(lyon.s3("PUT", f"/{bucket}?object-lock", default_of(30), {"x-amz-bucket-object-lock-token": "rolling"}))
    time.sleep(2)
    env["BEFORE"] = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(2)

    for name in texts(lyon.s3("GET", f"/{bucket}?list-type=2"), "Key"):
        done(lyon.s3("DELETE", f"/{bucket}/{name}"))
    for kind, name, version in reversed(versions_and_markers(lyon, bucket)):  # Oldest first, as a batch does.
        if control or kind == "DeleteMarker" or not name.startswith(("index/", "locks/")):
            lyon.s3("DELETE", f"/{bucket}/{name}?versionId={version}")

    blocks = re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.S)
    rescue = shell(need([block for block in blocks if "rescued-repository" in block], "the guide's rescue")[0])
    assert rescue.returncode == 0, f"the guide's rescue failed: {rescue.stderr[-300:]}"
    assert shell("diff -r photos rescued/photos").returncode == 0
    # A restore may miss the stale index by luck. A check does not.
    check = shell("restic -r rescued-repository --no-lock --no-cache check")
    assert check.returncode == 0, f"the rescued repository is damaged: {check.stderr[-300:]}"


def sealed(key, dated):
    return blake3(b"sign in\0" + dated, key=key).digest() + dated


def seal_on_disk(node, ticket):
    """The key in the node's files that has sealed this ticket, if they have it."""
    files = [file.read_bytes() for file in (node.dir / "meta").rglob("*") if file.is_file()]
    places = ((file, name.end()) for file in files for name in re.finditer(b"seal of challenges", file))
    near = {file[start + at : start + at + 32] for file, start in places for at in range(100)}
    return next((key for key in near if len(key) == 32 and sealed(key, ticket[32:]) == ticket), None)


@pytest.mark.parametrize("trick", ["replayed", "dated_anew", "dated_ahead"])
def test_a_stolen_disk_and_an_old_answer_of_a_passkey_sign_nobody_in_after_the_guides_steps(new_cluster, trick):
    """A thief has porto's files, and has seen one sign-in. Once the account is rotated, he sends that answer again
    under its old ticket, or under one that he has sealed himself. Or he has had her answer such a ticket, and uses
    that after the expulsion."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, _, porto, _ = cluster.nodes
    allow_passkeys(cluster)
    passkey, ada = invited_member(lyon, "ada")
    done(lyon.s3("PUT", "/ada", key=ada))
    challenge = call(porto, None, "BeginSignIn")
    proof = passkey.answer(challenge)
    seen = key_in(call(porto, None, "SignIn", **proof))
    porto.stop()
    ticket = base64.urlsafe_b64decode(proof["Ticket"] + "==")
    key = need(seal_on_disk(porto, ticket), "the seal's key in the stolen files")

    def forged(number):
        """The state ends with its timeout. With another one, the ticket is not remembered as used."""
        now = (time.time_ns() // 1000).to_bytes(8, "big")
        return sealed(key, now + ticket[40:-4] + bytes([ticket[-4] ^ number]) + ticket[-3:])

    def her_answer_to(ticket):
        options = json.dumps({"challenge": encoded(blake3(encoded(ticket).encode()).digest()[:16])})
        body = f"<Options>{options}</Options><Ticket>{encoded(ticket)}</Ticket>"
        return passkey.answer(SimpleNamespace(body=body.encode()))

    if trick == "dated_ahead":
        need(call(lyon, None, "SignIn", **her_answer_to(forged(2))).status == 200, "his tickets to be good at first")
        proof = her_answer_to(forged(1))
    if trick != "dated_anew":
        need(lyon.cli("expel", id_of(porto), "--yes"), "step 1")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "step 3")
    else:
        proof["Ticket"] = encoded(forged(1))
    need(eventually(lambda: lyon.cli("key", "rotate", "--all", "--overlap", "0s", "--json"), 30), "step 4")
    need(lyon.s3("GET", "/ada", key=seen).status == 403, "the sign-in that he saw to have ended")
    done(lyon.s3("PUT", "/ada/diary", b"written after the theft", key=key_in(passkey.sign_in(lyon))))
    reply = call(lyon, None, "SignIn", **proof)
    assert reply.status == 403, f"he is signed in, and reads {lyon.s3('GET', '/ada/diary', key=key_in(reply))}"


@known_issue(852, "the later passkey gets 200")
@with_control
def test_a_passkey_from_an_expelled_nodes_sign_in_link_does_not_outlast_the_rotation(new_cluster, control):
    """In the control the member is given a new link afterwards, as the guide says."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, _, porto, _ = cluster.nodes
    allow_passkeys(cluster)
    invited_member(lyon, "ada")
    done((later := Passkey()).join(porto, token_in(porto.cli("account", "sign-in-link", "ada"))))
    porto.stop()
    need(lyon.cli("expel", id_of(porto), "--yes"), "step 1")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "step 3")
    need(eventually(lambda: lyon.cli("key", "rotate", "--all", "--overlap", "0s", "--json"), 30), "step 4")
    if control:
        done(Passkey().join(lyon, token_in(lyon.cli("account", "sign-in-link", "ada"))))
    status = later.sign_in(lyon).status
    assert status == 403, f"the later passkey gets {status}"
