"""Shared links whose key has ended."""

import json
import time

import pytest
from botocore.credentials import Credentials
from support.harness import eventually, need
from support.iam_calls import call, fields


@pytest.mark.parametrize("overlap", ["1s", "0s"], ids=["fault", "control"])
def test_links_that_have_ended_with_their_key_give_up_their_places(lyon, overlap):
    """She has all the links that she may. Her key is rotated, in the control with no overlap, and she shares again."""
    share = lambda key: call(lyon, key, "CreateLink", Bucket="photos", Path="", Seconds=365 * 86400)
    for _ in range(100):
        need(eventually(lambda: share(lyon.cluster.key).status == 200, 30), "a link")
    said = need(lyon.cli("key", "rotate", lyon.cluster.key.access_key, "--overlap", overlap, "--json"), "a rotation")
    made = json.loads(said)
    new = Credentials(made["access_key_id"], made["secret_access_key"])
    time.sleep(2)
    need(not fields(call(lyon, new, "ListLinks"), "Id"), "her links to have ended")
    assert (reply := share(new)).status == 200, f"she has no link, and is told {fields(reply, 'Message')}"
