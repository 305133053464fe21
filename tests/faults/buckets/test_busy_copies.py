"""A copy onto itself while others write its key."""

from support.harness import known_issue, slow, with_control
from support.processes import repeatedly
from support.steps import put


@slow
@known_issue(857, "the copy gets 503")
@with_control
def test_a_copy_onto_itself_succeeds_while_another_site_keeps_replacing_the_object(new_cluster, control):
    """In the control the writers have another key."""
    lyon, _, porto = new_cluster(delays_ms=(5, 5, 100)).nodes
    put(lyon, "/photos/busy")
    headers = {"x-amz-copy-source": "/photos/busy", "x-amz-metadata-directive": "REPLACE"}
    with repeatedly([lambda: lyon.s3("PUT", "/photos/other" if control else "/photos/busy", b"new")], 0.02):
        status = porto.s3("PUT", "/photos/busy", headers=headers).status
    assert status == 200, f"the copy gets {status}"
