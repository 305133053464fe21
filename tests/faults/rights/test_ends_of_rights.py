"""What the holder of a right can do to others, and what is left once it has ended."""

import json
import re
import time

import pytest
from support.harness import eventually, need, slow, with_control
from support.iam_calls import call, key_in
from support.processes import repeatedly
from support.steps import MB, done, put

NO_SUCH_ID = "00" * 5
LONG_RULE = f"<AllowedOrigin>https://{'a' * 19_000}.example</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
LONG_RULES = f"<CORSConfiguration><CORSRule>{LONG_RULE}</CORSRule></CORSConfiguration>".encode()
DAY = 24 * 3600


def tries_until(request, status, most=12):
    """One a second. Returns the statuses."""
    statuses = [request().status]
    while statuses[-1] != status and len(statuses) < most:
        time.sleep(1)
        statuses.append(request().status)
    return statuses


@slow
@with_control
def test_a_read_only_key_cannot_keep_its_member_from_ending_it(new_cluster, control):
    """Its thief keeps asking to remove a way to sign in that does not exist. In the control he asks to end such a
    link."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    stolen = key_in(call(lyon, cluster.key, "CreateAccessKey", UserName="name=tv,read-only,only=photos/films/"))
    action = "DeleteLink" if control else "DeleteSignInMethod"
    with repeatedly([lambda: call(lyon, stolen, action, "127.0.0.2", Id=NO_SUCH_ID)] * 8, 0.02) as thiefs:
        need(eventually(lambda: thiefs.total() > 600, 60), "the thief's first requests")
        private = tries_until(lambda: lyon.s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}), 200, 5)
        ended = tries_until(lambda: call(lyon, cluster.key, "DeleteAccessKey", AccessKeyId=stolen.access_key), 200)
        read = lyon.s3("GET", "/photos?prefix=films%2F", key=stolen).status
    outcome = (
        f"PutBucketAcl got {private}, DeleteAccessKey {ended}, the key's LIST {read}; the thief got {dict(thiefs)}"
    )
    assert (private, ended, read) == ([200], [200], 403), outcome


@slow
@with_control
def test_a_guest_cannot_keep_the_owner_from_taking_his_grant_back(new_cluster, control):
    """He has FULL_CONTROL of one bucket, and keeps putting the same CORS rules. In the control he only reads them."""
    cluster = new_cluster()
    lyon, guest = cluster.nodes[0], cluster.new_member("guest")
    spare = key_in(call(lyon, cluster.key, "CreateAccessKey"))
    done(lyon.s3("PUT", "/photos?acl", headers={"x-amz-grant-full-control": f"id={guest.access_key}"}))
    done(lyon.s3("PUT", "/photos?cors", LONG_RULES, key=guest))
    request = ("GET", "/photos?cors") if control else ("PUT", "/photos?cors", LONG_RULES)
    with repeatedly([lambda: lyon.s3(*request, key=guest)] * 4, 0) as guests:
        need(eventually(lambda: guests[503] > 80 or guests.total() > 200, 60), "the guest's first requests")
        off = tries_until(lambda: call(lyon, cluster.key, "DeleteAccessKey", AccessKeyId=spare.access_key), 200)
        revoked = tries_until(lambda: lyon.s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}), 200)
        read = lyon.s3("GET", "/photos", key=guest).status
    outcome = f"DeleteAccessKey got {off}, PutBucketAcl {revoked}, his LIST {read}; the guest got {dict(guests)}"
    assert (off, revoked, read) == ([200], [200], 403), outcome


@with_control
@pytest.mark.parametrize("whose", ["own_and_new", pytest.param("anothers", marks=slow)])
def test_asking_for_a_bucket_that_exists_is_charged_to_whoever_asks(new_cluster, whose, control):
    """A bucket has 38 kB of documents. An add-only key sends CreateBucket for it from four threads, or in the control
    HeadBucket. The guide allows a member 512 kB a second of lookups, and 16 kB a second of gossip."""
    cluster = new_cluster()
    lyon, owner = cluster.nodes[0], cluster.key if whose == "own_and_new" else cluster.new_member("other")
    laptop = key_in(call(lyon, cluster.key, "CreateAccessKey", UserName="add-only"))
    done(lyon.s3("PUT", "/large", key=owner))
    done(lyon.s3("PUT", "/large?cors", LONG_RULES, key=owner))
    done(lyon.s3("PUT", "/large?policy", json.dumps({"Id": "a" * 19_000, "Statement": []}).encode(), key=owner))
    before, began = cluster.traffic()[0], time.monotonic()
    with repeatedly([lambda: lyon.s3("HEAD" if control else "PUT", "/large", key=laptop)] * 4, 0) as statuses:
        time.sleep(10)
    rate = (cluster.traffic()[0] - before) / (time.monotonic() - began) / MB
    need(statuses.keys() & {200, 403, 409}, f"answers, and got {statuses}")
    assert rate < 2, f"the requests got {dict(statuses)}, and the network carried {rate:.1f} MB a second"


@slow
@pytest.mark.parametrize(
    "ending", ["revoke", "rotate", "members_own", "account"], ids=["revoke", "rotate", "members_own", "control"]
)
@pytest.mark.parametrize("made", ["link", "sign_in"])
def test_what_a_key_has_made_ends_with_it(lyon, made, ending):
    """A laptop's key makes a link to the whole bucket for a year, or signs in at the page. Then that key is ended, by
    an operator or by its member. In the control the whole account is rotated, and its new secrets go to the member
    alone."""
    laptop = key_in(call(lyon, lyon.cluster.key, "CreateAccessKey", UserName="name=laptop"))
    put(lyon, "/photos/diary", b"private")
    if made == "link":
        left = key_in(call(lyon, laptop, "CreateLink", Bucket="photos", Path="", Seconds=365 * DAY))
    else:
        day = time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
        left = key_in(call(lyon, laptop, "CreateAccessKey", UserName=f"name=members-page,until={day}"))
    if ending == "members_own":
        said = done(call(lyon, lyon.cluster.key, "DeleteAccessKey", AccessKeyId=laptop.access_key)).status
    else:
        words = ["rotate", "--account", "photos"] if ending == "account" else [ending, laptop.access_key]
        said = re.sub(r"AWS_\w+=\S+", "", need(lyon.cli("key", *words), "the key to be ended"))
    need(lyon.s3("GET", "/photos/diary", key=laptop).status == 403, "the key itself to be refused")
    time.sleep(5)
    read, deletion = (
        lyon.s3("GET", "/photos/diary", key=left).status,
        lyon.s3("DELETE", "/photos/diary", key=left).status,
    )
    assert (read, deletion) == (403, 403), f"GET got {read}, and DELETE {deletion}. The ending said {said!r}"


@with_control
def test_a_link_to_a_deleted_bucket_does_not_open_the_next_of_that_name(lyon, control):
    """She shares a bucket, deletes it, and later makes a private one of the same name. In the control it has another
    name."""
    done(lyon.s3("PUT", "/scratch"))
    link = key_in(call(lyon, lyon.cluster.key, "CreateLink", Bucket="scratch", Path="", Seconds=86400))
    done(lyon.s3("GET", "/scratch", key=link))
    done(lyon.s3("DELETE", "/scratch"))
    name = "scratch2" if control else "scratch"
    done(lyon.s3("PUT", f"/{name}"))
    done(lyon.s3("PUT", f"/{name}/taxes", b"private"))
    assert (read := lyon.s3("GET", f"/{name}/taxes", key=link)).status != 200, f"the old link reads {read}"


@with_control
def test_account_quota_keeps_a_limit_that_is_left_out(lyon, control):
    """An account may store 1 MB. An operator then limits its objects, and in the control names the size again."""
    need(lyon.cli("account", "quota", "photos", "--size", "1MB"), "a quota")
    said = lyon.cli("account", "quota", "photos", "--objects", 1000, *["--size", "1MB"] * control)
    assert lyon.s3("PUT", "/photos/film", bytes(5 * MB)).status == 403, f"the limit is gone: {said}"
    need(lyon.cli("account", "quota", "photos", "--size", "none"), "the limit to be lifted")
    assert json.loads(lyon.cli("account", "show", "photos", "--json"))["quota"] == {"bytes": None, "objects": 1000}


@pytest.mark.parametrize("who", ["guest", "limited_key"])
def test_the_owner_has_her_whole_rate_of_changes_once_somebody_else_has_used_up_his(lyon, who):
    if who == "guest":
        his = lyon.cluster.new_member("guest")
        done(lyon.s3("PUT", "/photos?acl", headers={"x-amz-grant-full-control": f"id={his.access_key}"}))
    else:
        his = key_in(call(lyon, lyon.cluster.key, "CreateAccessKey", UserName="name=site,only=photos"))
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Id": "a" * 19_000, "Statement": []}).encode()))
    is_refused = lambda: b"too often" in lyon.s3("PUT", "/photos?cors", LONG_RULES, key=his).body
    need(any(is_refused() for _ in range(200)), "his rate to be used up")
    assert [lyon.s3("PUT", "/photos?acl", headers={"x-amz-acl": "private"}).status for _ in range(10)] == [200] * 10
