"""A key in the overlap of its rotation."""

from support.harness import need, with_control
from support.steps import enable_versioning, put, version_of


@with_control
def test_a_key_deletes_versions_until_its_overlap_ends(lyon, control):
    enable_versioning(lyon)
    put(lyon, "/photos/cat")
    need(control or lyon.cli("key", "rotate", "--account", "photos", "--overlap", "7d"), "a rotation")
    assert lyon.s3("DELETE", f"/photos/cat?versionId={version_of(lyon, 'cat')}").status == 204
