# mypy: allow-untyped-defs, no-check-untyped-defs
"""Uploads in parts that a test completes at a moment of its choice."""

import re

from support.steps import done

PORTO_IS_FAR = (0, 0, 300)  # Round trips of 300 ms from porto, and none between the others.


def held(node, path):
    status, body = node.s3("GET", path)
    return status, body[:20] if status == 200 else b""


class Upload:
    """An upload of one part, which is ready to be completed."""

    def __init__(self, node, path):
        upload = re.search(rb"<UploadId>(.*?)<", done(node.s3("POST", f"{path}?uploads")).body)[1].decode()
        self.path = f"{path}?uploadId={upload}"
        done(node.s3("PUT", f"{self.path}&partNumber=1", b"uploaded"))
        self.etag = re.search(rb"<ETag>.*?</ETag>", done(node.s3("GET", self.path)).body)[0]

    def complete(self, node):
        part = b"<Part><PartNumber>1</PartNumber>%s</Part>" % self.etag
        return node.s3("POST", self.path, b"<CompleteMultipartUpload>%s</CompleteMultipartUpload>" % part)

    def abort(self, node):
        return node.s3("DELETE", self.path)
