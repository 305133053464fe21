"""Pages of versions of one key, while its `null` version is replaced."""

import re

from support.harness import need, with_control


@with_control
def test_pages_of_versions_show_one_latest_version_and_the_newest_first(lyon, control):
    """The key has null < v1 < v2 < v3. Between two pages, or in the control before the first, a PUT replaces null."""

    def versioning(status):
        body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()
        need(lyon.s3("PUT", "/photos?versioning", body).status == 200, "versioning")

    def put(body):
        need(lyon.s3("PUT", "/photos/key", body).status == 200, "an upload")

    put(b"old null")
    versioning("Enabled")
    for size in (1, 2, 3):
        put(b"v" * size)
    versioning("Suspended")
    rows, marker = [], ""
    for page in range(9):
        if page == (0 if control else 1):
            put(b"four")
        text = lyon.s3("GET", f"/photos?versions&max-keys=2{marker}").body.decode()
        field = lambda name, within: re.search(f"<{name}>(.*?)<", within)[1]
        rows += [(int(field("Size", it)), field("IsLatest", it)) for it in re.findall("<Version>.*?</Version>", text)]
        if field("IsTruncated", text) == "false":
            break
        marker = f"&key-marker=key&version-id-marker={field('NextVersionIdMarker', text)}"
    assert [latest for _, latest in rows] == ["true"] + ["false"] * (len(rows) - 1), rows
