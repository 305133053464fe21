"""A cluster is lost, and a new one gets its accounts from an export."""

from support.harness import eventually, need
from support.iam_calls import call, key_in
from support.passkeys import PAGE, Passkey, allow_passkeys, invited_member
from support.steps import done


def test_a_restored_passkey_signs_in_unless_a_later_run_has_ended_it(new_cluster, tmp_path):
    (passphrase := tmp_path / "passphrase").write_text("seven geese\n")
    old, flags = new_cluster("old").nodes[0], ("--passphrase-file", passphrase)
    allow_passkeys(old.cluster)
    first, session = invited_member(old, "ada")
    done(old.s3("PUT", "/diary", key=session))
    done(old.s3("PUT", "/diary/today", b"private", key=session))
    laptop = key_in(call(old, session, "CreateAccessKey"))
    added = Passkey()
    done(call(old, laptop, "AddSignInMethod", **added.make(call(old, laptop, "BeginPasskey"))))
    link = key_in(call(old, session, "CreateLink", Bucket="diary", Path="", Seconds=86400))
    need(old.cli("export", "--to", tmp_path / "export", *flags), "an export")
    need(old.cli("key", "rotate", "--account", "ada"), "a rotation")
    need(old.cli("export", "--to", tmp_path / "export", *flags), "an export")

    new, *_, other = new_cluster("new").nodes
    new.cli("import", "accounts", "--from", tmp_path / "export", "--run", 1, "--yes", *flags)
    need(new.cli("import", "buckets", "--from", tmp_path / "export", "diary"), "a restore")
    assert eventually(lambda: PAGE.encode() in call(other, None, "GetPageOptions").body, 30)
    reads = lambda key: other.s3("GET", "/diary/today", key=key) == (200, b"private")
    ways_in = [key_in(first.sign_in(other)), key_in(added.sign_in(other)), laptop, link]
    assert list(map(reads, ways_in)) == [True] * 4

    assert new.cli("import", "accounts", "--from", tmp_path / "export", "--yes", *flags)
    assert list(map(reads, ways_in[1:])) == [False] * 3 and added.sign_in(other).status == 403
    assert reads(key_in(first.sign_in(other)))
