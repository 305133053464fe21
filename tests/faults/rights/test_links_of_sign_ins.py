"""Shared links whose sign-in has been switched off."""

import pytest
from support.harness import eventually, need
from support.iam_calls import call, key_in
from support.steps import answered, done, put


@pytest.mark.parametrize("later", ["typed_key_off_and_on", "more_keys", "control"])
def test_a_link_stays_off_with_its_sign_in(lyon, later):
    """She switches off a sign-in that she left open somewhere. Later the account forgets that sign-in."""
    ask = lambda key, action, **words: done(answered(lambda: call(lyon, key, action, **words)))
    hers = lyon.cluster.key
    switch = lambda key, status: ask(hers, "UpdateAccessKey", AccessKeyId=key.access_key, Status=status)
    put(lyon, "/photos/diary")
    typed = key_in(ask(hers, "CreateAccessKey"))
    sign_in = key_in(ask(typed, "CreateAccessKey", UserName="name=members-page,until=2999-01-01"))
    link = key_in(ask(sign_in, "CreateLink", Bucket="photos", Path="", Seconds=365 * 86400))
    read = lambda: lyon.s3("GET", "/photos/diary", key=link).status
    need(read() == 200, "a link that works")
    switch(sign_in, "Inactive")
    need(read() == 403, "the link to stop")

    if later == "typed_key_off_and_on":
        switch(typed, "Inactive")
        switch(typed, "Active")
    else:
        need(lyon.cli("key", "expire", sign_in.access_key, "--in", "1s"), "the sign-in to run out")
        need(eventually(lambda: call(lyon, sign_in, "ListLinks").status == 403, 10), "its end")
        for _ in range(17 if later == "control" else 18):  # An account has room for 20.
            need(eventually(lambda: call(lyon, hers, "CreateAccessKey").status == 200, 30), "another key")

    assert read() == 403, "the link works again"
