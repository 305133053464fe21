"""Each thing that lets somebody into an account, against each way to end one (docs/operators/accounts.md)."""

import json
import time

from botocore.credentials import Credentials
from support.harness import STRANGER, each, need
from support.iam_calls import call, fields, key_in, presigned
from support.passkeys import Passkey, allow_passkeys, invited_member, token_in
from support.steps import done

OF_THE_KEY = {"key", "its URL", "its sign-in", "its link", "its sign-in's link"}
LINKS = {"its link", "its sign-in's link", "passkey's link"}
FIRST_PASSKEY = {"first passkey", "first passkey's sign-in"}
ADDED_PASSKEY = {"added passkey", "added passkey's sign-in"}
EVERYTHING = OF_THE_KEY | LINKS | FIRST_PASSKEY | ADDED_PASSKEY | {"key that it made", "sign-in link", "grant"}


class Member:
    """An account with one of everything. Its bucket has its name."""

    def __init__(self, node, name, guest):
        self.node, self.name, self.guest = node, name, guest
        self.first, self.session = invited_member(node, name)
        made = json.loads(need(node.cli("key", "create", "laptop", "--account", name, "--json"), "a key"))
        self.key = Credentials(made["access_key_id"], made["secret_access_key"])
        self.fill_bucket()
        need(node.cli("bucket", "grant", name, guest.access_key, "--read"), "a grant")
        day = time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
        self.traded = key_in(call(node, self.key, "CreateAccessKey", UserName=f"name=members-page,until={day}"))
        self.added = Passkey()
        done(call(node, self.key, "AddSignInMethod", **self.added.make(call(node, self.key, "BeginPasskey"))))
        link = lambda maker: key_in(call(node, maker, "CreateLink", Bucket=name, Path="", Seconds=86400))
        self.keys = {
            "key": self.key,
            "key that it made": key_in(call(node, self.key, "CreateAccessKey")),
            "its sign-in": self.traded,
            "its link": link(self.key),
            "its sign-in's link": link(self.traded),
            "passkey's link": link(self.session),
            "first passkey's sign-in": self.session,
            "added passkey's sign-in": key_in(self.added.sign_in(node)),
            "grant": guest,
        }
        self.token = token_in(node.cli("account", "sign-in-link", name))

    def fill_bucket(self):
        done(self.node.s3("PUT", f"/{self.name}", key=self.key))
        done(self.node.s3("PUT", f"/{self.name}/diary", b"private", key=self.key))

    def replace_bucket(self):
        done(self.node.s3("DELETE", f"/{self.name}/diary", key=self.key))
        done(self.node.s3("DELETE", f"/{self.name}", key=self.key))
        self.fill_bucket()

    def command(self, *words):
        need(self.node.cli(*words), f"{words} to succeed")

    def ask(self, action, signer=None, **parameters):
        return done(call(self.node, signer or self.session, action, **parameters))

    def refused_at(self, node):
        path = f"/{self.name}/diary"
        replies = {name: node.s3("GET", path, key=key) for name, key in self.keys.items()}
        replies["its URL"] = node.s3("GET", presigned(node, self.key, path), key=STRANGER)
        replies["first passkey"], replies["added passkey"] = self.first.sign_in(node), self.added.sign_in(node)
        replies["sign-in link"] = call(node, None, "GetInvitation", Invitation=self.token)
        assert {reply.status for reply in replies.values()} <= {200, 403, 404}, replies
        return {name for name, reply in replies.items() if reply.status != 200}


def end_overlap(it):
    it.command("key", "rotate", it.key.access_key, "--overlap", "1s")
    time.sleep(2)


ENDINGS = {
    "revoke": (lambda it: it.command("key", "revoke", it.key.access_key), OF_THE_KEY),
    "rotate": (lambda it: it.command("key", "rotate", it.key.access_key), OF_THE_KEY),
    "overlap": (end_overlap, OF_THE_KEY),
    "expire": (lambda it: it.command("key", "expire", it.key.access_key, "--in", "0s") or time.sleep(1), OF_THE_KEY),
    "delete-key": (lambda it: it.ask("DeleteAccessKey", AccessKeyId=it.key.access_key), OF_THE_KEY),
    "switch-off": (lambda it: it.ask("UpdateAccessKey", AccessKeyId=it.key.access_key, Status="Inactive"), OF_THE_KEY),
    "delete-typed-key": (
        lambda it: it.ask("DeleteAccessKey", it.traded, AccessKeyId=it.key.access_key),
        OF_THE_KEY - {"its sign-in"},
    ),
    "end-trade": (lambda it: it.ask("DeleteAccessKey", it.traded, AccessKeyId=it.traded.access_key), {"its sign-in"}),
    "sign-out": (lambda it: it.ask("SignOut"), {"first passkey's sign-in"}),
    "end-link": (lambda it: it.ask("DeleteLink", Id=fields(it.ask("ListLinks"), "Id")[0]), {"its link"}),
    "remove-passkey": (
        lambda it: it.ask("DeleteSignInMethod", Id=fields(it.ask("ListSignInMethods"), "Id")[1]),
        ADDED_PASSKEY,
    ),
    "new-sign-in-link": (lambda it: it.command("account", "sign-in-link", it.name), {"sign-in link"}),
    "use-sign-in-link": (
        lambda it: done(Passkey().join(it.node, it.token)),
        FIRST_PASSKEY | ADDED_PASSKEY | {"sign-in link"},
    ),
    "deny": (lambda it: it.command("bucket", "deny", it.name, it.guest.access_key), {"grant"}),
    "replace-bucket": (Member.replace_bucket, LINKS | {"grant"}),
    "rotate-account": (
        lambda it: it.command("key", "rotate", "--account", it.name),
        EVERYTHING - {"first passkey", "grant"},
    ),
    "suspend": (lambda it: it.command("account", "suspend", it.name), EVERYTHING),
    "delete-account": (lambda it: it.command("account", "delete", it.name, "--yes"), EVERYTHING),
}


def test_each_ending_ends_what_the_guide_says_at_every_node_and_nothing_else(new_cluster):
    cluster = new_cluster()
    allow_passkeys(cluster)
    lyon, guest = cluster.nodes[0], cluster.new_member("guest")

    def refused_after(name):
        member = Member(lyon, name, guest)
        need(not member.refused_at(lyon), "everything to work at first")
        ENDINGS[name][0](member)
        return [member.refused_at(node) for node in reversed(cluster.nodes)]

    refused = dict(zip(ENDINGS, each(refused_after, list(ENDINGS), 6), strict=True))
    assert refused == {name: [ended] * 3 for name, (_, ended) in ENDINGS.items()}


def test_account_show_names_all_that_still_works(lyon):
    allow_passkeys(lyon.cluster)
    ada = Member(lyon, "ada", lyon.cluster.key)
    kinds = lambda: [it["kind"] for it in json.loads(lyon.cli("account", "show", "ada", "--json"))["other_access"]]
    assert kinds() == ["passkey", "passkey", "invitation", *["shared link"] * 3]
    ada.command("key", "revoke", ada.key.access_key)
    assert kinds() == ["passkey", "passkey", "invitation", "shared link"]
    assert "ada/" in lyon.cli("account", "show", "ada")
    ada.command("key", "rotate", "--account", "ada")
    assert kinds() == ["passkey"]
