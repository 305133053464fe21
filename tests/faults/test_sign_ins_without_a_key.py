"""What a sign-in makes after it has switched its typed key off."""

import time

from harness import known_issue, need, with_control
from iam_calls import call, key_in
from steps import done, put


@known_issue(663, "his link and his sign-in get")
@with_control
def test_a_sign_in_that_switched_its_key_off_keeps_nothing_past_the_revocation(lyon, control):
    """A thief signs in with a stolen key, switches that off unless it is the control, and makes a link for a year. An
    operator then revokes the key."""
    stolen, day = lyon.cluster.key, time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
    put(lyon, "/photos/diary")
    sign_in = key_in(call(lyon, stolen, "CreateAccessKey", UserName=f"name=members-page,until={day}"))
    if not control:
        done(call(lyon, sign_in, "UpdateAccessKey", AccessKeyId=stolen.access_key, Status="Inactive"))
    link = key_in(call(lyon, sign_in, "CreateLink", Bucket="photos", Path="", Seconds=365 * 86400))
    need(lyon.cli("key", "revoke", stolen.access_key), "a revocation")
    reads = [lyon.s3("GET", "/photos/diary", key=key).status for key in (link, sign_in)]
    assert reads == [403, 403], f"after the revocation, his link and his sign-in get {reads}"
