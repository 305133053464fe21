"""What a sign-in makes after it has switched its typed key off."""

import time

from support.harness import need, with_control
from support.iam_calls import call, key_in
from support.steps import done, put


@with_control
def test_a_sign_in_that_switched_its_key_off_keeps_nothing_past_the_revocation(lyon, control):
    """A thief signs in with a stolen key, and switches that off unless it is the control. Before and after, he asks
    for a link for a year. An operator then revokes the key."""
    stolen, day = lyon.cluster.key, time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
    put(lyon, "/photos/diary")
    sign_in = key_in(call(lyon, stolen, "CreateAccessKey", UserName=f"name=members-page,until={day}"))

    def share():
        return call(lyon, sign_in, "CreateLink", Bucket="photos", Path="", Seconds=365 * 86400)

    his = [sign_in, key_in(share())]
    if not control:
        done(call(lyon, sign_in, "UpdateAccessKey", AccessKeyId=stolen.access_key, Status="Inactive"))
    assert lyon.s3("GET", "/photos/diary", key=sign_in).status == 200, "a member who did so would be signed out"
    later = share()
    if control or later.status == 200:
        his.append(key_in(later))
    else:
        assert 400 <= later.status < 500 and b"sign in with another" in later.body
    need(lyon.cli("key", "revoke", stolen.access_key), "a revocation")
    reads = [lyon.s3("GET", "/photos/diary", key=key).status for key in his]
    assert set(reads) == {403}, f"after the revocation, his sign-in and his links get {reads}"
