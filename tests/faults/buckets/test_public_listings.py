"""A stranger can list a public bucket in which many keys were deleted."""

import re
import time
from urllib.parse import quote, unquote

from support.harness import STRANGER, need, slow, with_control
from support.steps import PUBLIC, delete_in_batches, put


@slow
@with_control
def test_a_stranger_lists_past_many_deleted_keys(lyon, control):
    """He follows markers, and pauses after a 503. In the control he asks for encoded keys."""
    put(lyon, "/photos/z")
    need(lyon.s3("PUT", "/photos?acl", headers=PUBLIC).status == 200, "a public bucket")
    delete_in_batches(lyon, [f"a/{number:0990}" for number in range(3000)])
    marker, statuses, deadline = "", [], time.monotonic() + 90
    while time.monotonic() < deadline:
        reply = lyon.s3("GET", f"/photos?marker={quote(marker, safe='')}" + "&encoding-type=url" * control, key=STRANGER)
        statuses.append(reply.status)
        if b"<Key>z<" in reply.body:
            return
        if reply.status == 200:
            marker = unquote(re.search(rb"<NextMarker>(.*?)<", reply.body)[1].decode())
        else:
            time.sleep(5)
    assert False, f"he never got to the one object: {statuses}"
