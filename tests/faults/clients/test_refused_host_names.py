"""A request that names its bucket in its host does not make that host an endpoint."""

from support.harness import eventually, need, with_control


def under(node, host, method, path, body=b"", key=None):
    return node.s3(method, path, body, {"Host": host}, key)


@with_control
def test_a_refused_attempt_to_make_a_bucket_does_not_take_its_name(lyon, control):
    """Her tool puts the bucket before an unlisted name, and is refused. She changes to path style. In the control she
    begins with that."""
    if not control:
        need(under(lyon, "holidays.store.test", "PUT", "/").status >= 400, "a refusal")
    reply = under(lyon, "store.test", "PUT", "/holidays")
    assert reply.status == 200, f"nobody has that bucket: {reply}"


@with_control
def test_nor_once_the_endpoint_has_been_listed(lyon, control):
    """An operator lists the endpoint after that refusal, and her tool tries again. In the control it waits for that."""
    if not control:
        need(under(lyon, "holidays.store.test", "PUT", "/").status >= 400, "a refusal")
    need(lyon.cli("settings", "set", "s3_domains=store.test"), "a listed name")
    need(eventually(lambda: b"ListBucketResult" in under(lyon, "photos.store.test", "GET", "/").body, 60), "host names")
    reply = under(lyon, "holidays.store.test", "PUT", "/")
    assert reply.status == 200, f"nobody has that bucket: {reply}"
