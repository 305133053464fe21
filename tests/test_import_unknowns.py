"""What an import cannot find out is asked again, then told, and changes nothing. So exit 0 means that all is here."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from harness import cobble
from mock_store import MockStore
from moving import READING, add_user, allow, both_ways, bring, key_of, new_name, outcome_of
from other_store import ROOT_KEY, environment_for, proxy, versions
from wire import keys

NO_ROUTE = (404, b"404 page not found\n")
PAGE = (200, b"<html><body><p>We will be back soon.</p></body></html>")
SPOILT = {"404": NO_ROUTE, "empty-404": (404, b""), "page": PAGE, "403": (403, b"Forbidden\n"), "503": (503, b"")}
LOCKED = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"
RULES = (
    "<LifecycleConfiguration><Rule><ID>all</ID><Status>Enabled</Status><Filter></Filter>"
    "<Expiration><Days>9000</Days></Expiration></Rule></LifecycleConfiguration>"
)
UNTIL = "2099-01-01T00:00:00Z"


def test_a_proxys_404_for_a_while_loses_no_object_and_no_version(move):
    """Traefik answers so while MinIO's container restarts."""
    first, *_ = move.make("thesis", "thesis", "withdrawn", "photo-1", "photo-2", versioning="Enabled")
    marker = move.old.delete_object(**move.it, Key="withdrawn")["VersionId"]
    began = {}

    def restart(method, path, *answer):
        if "/photo-" in path or first in path or marker in path:
            return NO_ROUTE if time.monotonic() < began.setdefault(path, time.monotonic()) + 2 else answer
        return answer

    with proxy(move.minio, restart, is_gateway=True) as url:
        move.run(url=url)
    assert len(began) == 4
    move.check()


@pytest.mark.parametrize("failure", ["404", "page", "403"])
def test_what_stays_unanswered_is_told_and_comes_with_the_next_run(move, failure):
    old, *_ = move.make("thesis", "thesis", "withdrawn", "photo", "fine", versioning="Enabled")
    marker = move.old.delete_object(**move.it, Key="withdrawn")["VersionId"]
    broken = [old, marker, "/photo"]
    spoil = lambda _, path, *answer: SPOILT[failure] if any(it in path for it in broken) else answer
    with proxy(move.minio, spoil, is_gateway=True) as url:
        done = move.run(url=url, check=False)
        assert done.returncode == 1 and "fine" in keys(move.new, move.name), move.said
        assert all(f'skipped {move.name} "{key}"' in done.stdout for key in ("thesis", "withdrawn", "photo")), move.said
        broken.clear()
        move.run(url=url)
    move.check()


def test_a_proxys_404_confirms_no_deletion(move):
    move.make("a", "b", "c")
    broken = []
    spoil = lambda _, path, *answer: NO_ROUTE if path in broken else answer
    with proxy(move.minio, spoil, is_gateway=True) as url:
        move.run(url=url)
        move.old.delete_object(**move.it, Key="a")
        broken.append(f"/{move.name}/a")
        assert move.run(url=url, check=False).returncode == 1 and keys(move.new, move.name) == ["a", "b", "c"]
        broken.clear()
        move.run(url=url)
    move.check()


@both_ways
@pytest.mark.parametrize("which", ["first", "later"])
def test_locks_arrive_or_are_told_whatever_the_key_may_read(move, which, trigger):
    """MinIO leaves a lock's headers out for a key that may not read it."""
    move.make("free", ObjectLockEnabledForBucket=True)
    until = {"ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=300)}
    locks = {mode: {"ObjectLockMode": mode} | until for mode in ("GOVERNANCE", "COMPLIANCE")}
    ids = {
        name: move.put(name, **lock) for name, lock in (locks | {"held": {"ObjectLockLegalHoldStatus": "ON"}}).items()
    }
    reading = allow(READING + ("" if trigger else " GetObjectRetention GetObjectLegalHold"), "arn:aws:s3:::*")
    reader = add_user(move.minio, reading, {"Effect": "Allow", "Action": ["admin:GetBucketQuota"]})
    if which == "later":
        move.run()
    done = move.run(env=environment_for(key_of(reader)), check=False)
    assert (done.returncode, done.stdout.count("its lock cannot be read")) == ((1, 4) if trigger else (0, 0)), move.said
    if trigger and which == "first":
        assert versions(move.new, move.name) == []
        move.run()
    for name, version in ids.items():
        assert outcome_of(move.new.delete_object, **move.it, Key=name, VersionId=version) == "AccessDenied", move.said
    move.check()


@both_ways
def test_a_quota_that_cannot_be_read_is_told(move, trigger):
    """A proxy keeps MinIO's admin API from the outside."""
    move.make()
    move.minio.mc("quota", "set", f"old/{move.name}", "--size", "1GiB")
    shield = lambda _, path, *answer: (403, b"<html>Forbidden</html>") if trigger and "/minio/admin" in path else answer
    with proxy(move.minio, shield) as url:
        done = move.run(url=url, check=False)
    quota = move.node.json("bucket", "show", move.name)["quota"]["bytes"]
    assert (done.returncode, quota) == ((1, None) if trigger else (0, 1 << 30)), move.said
    assert (f"skipped {move.name}: its quota" in done.stdout) == trigger


@both_ways
def test_a_buckets_acl_that_cannot_be_read_is_told(cluster, trigger):
    refuse = lambda method, key, query, answer: (403, {}, "") if trigger and "acl" in query else answer
    with MockStore(quirk=refuse).serving() as url:
        done = bring(cluster, url, new_name())
    assert (done.returncode, "its ACL: the source answered 403" in done.stdout) == (trigger, trigger), done.stdout


@both_ways
def test_an_object_with_too_many_headers_is_named_and_the_rest_arrives(move, trigger):
    move.make("fine")
    move.put("scan", Metadata={f"{number:x}": "v" for number in range(120 if trigger else 20)})
    done = move.run(check=False)
    assert (done.returncode, '"scan": the source sends too much metadata' in done.stdout) == (trigger, trigger), (
        move.said
    )
    assert move.missing() == ["scan"] * trigger


@pytest.mark.parametrize("status, code", [(400, "RequestTimeout"), (408, ""), (409, "OperationAborted")])
def test_what_s3_asks_to_have_repeated_is_repeated_by_an_export(cluster, s3, bucket, minio, status, code):
    s3.put_object(Bucket=bucket, Key="photo", Body=random.randbytes(100_000))
    failures = [(status, f"<Error><Code>{code}</Code></Error>".encode())]
    spoil = lambda method, path, *answer: failures.pop() if failures and path.endswith(".0") else answer
    options = {"env": environment_for(ROOT_KEY)}
    with proxy(minio, spoil, is_gateway=True) as url:
        cluster.nodes[0].cli("export", "--to", f"{url}/copy-of-{bucket}", "--no-accounts", bucket, **options)
    assert not failures
    cobble("export", "--to", f"{minio.url}/copy-of-{bucket}", "--verify", **options)


class Trial:
    """A bucket that is filled at random, imported, changed, and imported again."""

    def __init__(self, cluster, seed):
        self.cluster, self.s3, self.name, self.dice = cluster, cluster.s3(), new_name(), random.Random(seed)
        arn = f"arn:aws:s3:::{self.name}"
        denial = {"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObject", "Resource": f"{arn}/notice"}
        documents = {"policy": json.dumps({"Version": "2012-10-17", "Statement": [denial]}), "lifecycle": RULES}
        self.store = MockStore(has_versions=seed % 2 == 0, page=4, documents=documents)
        if self.store.has_versions:
            documents["object-lock"] = LOCKED
        self.store.put("notice", b"for all").is_public = True
        self.change()
        self.store.put("passing", b"soon gone")

    def change(self):
        dice, store = self.dice, self.store
        for _ in range(3):
            stored = store.put(dice.choice("ab"), dice.randbytes(9))
            stored.tags, stored.is_public = dice.choice([{}, {"state": "final"}]), dice.random() < 0.3
            if store.has_versions:
                stored.is_held, stored.until = dice.choice([(True, None), (False, UNTIL), (False, None)])
        store.put(dice.choice("ab"), None)
        store.history = [it for it in store.history if it.key != "passing"]

    def differences(self):
        """Each is a version's key and id with what differs, or a setting."""
        s3, it, found = self.s3, {"Bucket": self.name}, set()
        if outcome_of(s3.head_bucket, **it) != "done":
            return {("bucket",)}
        for call in (s3.get_bucket_policy, s3.get_bucket_lifecycle_configuration):
            found |= {(call.__name__,)} if outcome_of(call, **it) != "done" else set()
        here = {(row[0], row[1]): row for row in versions(s3, self.name)}
        latest = {stored.key: stored for stored in self.store.history}
        for stored in self.store.history:
            place = (stored.key, stored.id if self.store.has_versions else "null")
            row, version = here.pop(place, None), it | dict(zip(("Key", "VersionId"), place, strict=True))
            if row is None or row[3] != (stored.body and stored.etag()):
                found.add((*place, "missing"))
                continue
            same = {"order": row[2] == (latest[stored.key] is stored)}
            if stored.body:
                reply, tags = s3.get_object(**version), s3.get_object_tagging(**version)["TagSet"]
                is_public = len(s3.get_object_acl(**version)["Grants"]) > 1
                lock = (reply.get("ObjectLockLegalHoldStatus") == "ON", "ObjectLockMode" in reply)
                same |= {
                    "body": reply["Body"].read() == stored.body,
                    "tags": {tag["Key"]: tag["Value"] for tag in tags} == stored.tags,
                    "closed": is_public >= stored.is_public,
                    "opened": is_public <= stored.is_public,
                    "unlocked": lock == (stored.is_held, bool(stored.until)),
                }
            found |= {(*place, what) for what, is_same in same.items() if not is_same}
        return found | {(*place, "left over") for place in here}

    def run(self, which, target=None, answer=None, times=1):
        """`answer` takes the place of the store's to the request `target` of that run. Gives all its requests."""
        asked, lock = [], threading.Lock()

        def spoil(method, key, query, right):
            request = (method, key, tuple(sorted(it for it in query.items() if it[0] != "bucket")))
            with lock:
                asked.append(request)
                is_spoilt = request == target and asked.count(target) <= times
            return (answer[0], {}, answer[1]) if is_spoilt else right

        with self.store.serving() as url:
            run = lambda: bring(self.cluster, url, self.name, "--yes")
            if which == "later":
                assert run().returncode == 0
                self.change()
            self.store.quirk = spoil
            done = run()
            found, said = self.differences(), f"{answer} for {target}: {done.stdout}{done.stderr}"
            assert done.returncode == 1 or (done.returncode, found) == (0, set()), f"{found} after {said}"
            assert not [it for it in found if it[-1] in ("opened", "unlocked", "body")], f"{found} after {said}"
            assert which == "first" or ("get_bucket_policy",) not in found, said
            if done.returncode == 1:
                self.store.quirk = lambda *request: request[-1]
                again = run()
                assert (again.returncode, self.differences()) == (0, set()), f"{again.stdout} after {said}"
        return sorted(set(asked))


def replace_each_request(cluster, seed, which, failure, times):
    requests = Trial(cluster, seed).run(which)
    assert len(requests) > 15
    # A node runs only so many imports at once.
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda target: Trial(cluster, seed).run(which, target, SPOILT[failure], times), requests))


def test_no_empty_404_hides_behind_exit_0(cluster):
    replace_each_request(cluster, 0, "later", "empty-404", 1)


@pytest.mark.slow
@pytest.mark.parametrize("which", ["first", "later"])
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("failure", SPOILT)
def test_no_spoilt_answer_of_any_kind_hides_behind_exit_0(cluster, failure, seed, which):
    replace_each_request(cluster, seed, which, failure, 1)


@pytest.mark.slow
@pytest.mark.parametrize("which", ["first", "later"])
@pytest.mark.parametrize("failure", ["404", "page", "403"])
def test_no_answer_that_stays_spoilt_hides_behind_exit_0(cluster, failure, which):
    replace_each_request(cluster, 4, which, failure, 1000)


@pytest.mark.slow
@pytest.mark.known_issue(2650, "the rules are gone")
@both_ways
@pytest.mark.parametrize("setting", ["cors", "lifecycle"])
def test_two_empty_404s_remove_no_rules(cluster, s3, setting, trigger):
    """In the control there is one."""
    rule = "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule>"
    documents = {"cors": f"<CORSConfiguration>{rule}</CORSConfiguration>", "lifecycle": RULES}
    store, name, failures = MockStore(documents=documents), new_name(), [(404, {}, "")] * (1 + trigger)
    with store.serving() as url:
        bring(cluster, url, name, check=True)
        store.quirk = lambda method, key, query, answer: failures.pop() if failures and setting in query else answer
        done = bring(cluster, url, name)
    call = s3.get_bucket_cors if setting == "cors" else s3.get_bucket_lifecycle_configuration
    assert outcome_of(call, Bucket=name) == "done", f"the rules are gone after exit {done.returncode}"
