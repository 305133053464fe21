"""Tools make a bucket and turn its versioning on, whoever is away."""

import time

import pytest
from support.steps import answered, done, set_versioning, texts


@pytest.mark.parametrize("at_its_creation", [False, True])
def test_a_new_bucket_keeps_versions_although_a_site_is_away(new_cluster, at_its_creation):
    lyon, gent, porto = new_cluster().nodes
    done(lyon.s3("DELETE", "/photos"))
    porto.stop()
    time.sleep(5)
    assert lyon.s3("PUT", "/photos", headers={"x-cobble-versioning": "yes"}).status == 400
    headers = {"x-cobble-versioning": "Enabled"} if at_its_creation else {}
    done(answered(lambda: lyon.s3("PUT", "/photos", headers=headers)))
    if not at_its_creation:
        assert set_versioning(lyon, "Enabled").status == 200
    assert [node.s3("PUT", "/photos/k", b"x").status for node in (gent, lyon)] == [200, 200]
    porto.start()
    versions = texts(answered(lambda: porto.s3("GET", "/photos?versions")), "VersionId")
    assert len(set(versions) - {"null"}) == 2, versions
