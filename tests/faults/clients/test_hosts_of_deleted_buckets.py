"""A request for a bucket that its owner has deleted reaches no other bucket."""

from support.harness import need, with_control
from support.steps import done, put

HOST = {"Host": "friends.store.test"}


def delete_friends(lyon):
    for bucket in "/letters", "/friends":
        done(lyon.s3("PUT", bucket))
    put(lyon, "/letters/one", b"a letter")
    done(lyon.s3("DELETE", "/friends"))


@with_control
def test_another_members_failed_upload_does_not_misdirect_the_owners(lyon, control):
    """She has deleted `friends`. A friend's tool still uploads to it, but not in the control, and then hers does."""
    friend = lyon.cluster.new_member("other")
    delete_friends(lyon)
    if not control:
        need(lyon.s3("PUT", "/trip/cat", b"meow", HOST, friend).status >= 400, "a refusal")
    status = lyon.s3("PUT", "/letters/one", b"for friends", HOST).status
    assert lyon.s3("GET", "/letters/one").body == b"a letter", f"the upload got {status}, and replaced the letter"


@with_control
def test_a_read_for_a_deleted_bucket_gets_no_other_buckets_object(lyon, control):
    """In the control `friends` has been made again."""
    delete_friends(lyon)
    if control:
        done(lyon.s3("PUT", "/friends"))
    reply = lyon.s3("GET", "/letters/one", headers=HOST)
    assert reply.status in (400, 404), f"another bucket has answered: {reply}"
