"""Uploads by an HTML form."""

import json

import pytest
from support.harness import STRANGER, need
from support.steps import done


@pytest.mark.parametrize("line", [b"--edge-of-the-map", b"- edge-of-the-map"], ids=["fault", "control"])
def test_a_forms_file_is_stored_whole_or_refused(lyon, line):
    """A line of the file begins with the boundary, and goes on. What follows is then no well-formed field."""
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::photos/*"}
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()))
    file = b"first\r\n" + line + b"\r\n" + b"last" * 1000
    field = b'--edge\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n'
    form = field % (b"key", b"notes") + field % (b"file", file) + b"--edge--\r\n"
    posted = lyon.s3("POST", "/photos", form, {"Content-Type": "multipart/form-data; boundary=edge"}, key=STRANGER)
    stored = lyon.s3("GET", "/photos/notes")
    need(line.startswith(b"--") or posted.status == 204, f"forms to work, and got {posted}")
    is_refused = posted.status == 400 and stored.status == 404
    assert is_refused or stored.body == file, f"the form got {posted.status}, and {len(stored.body)} of {len(file)} bytes were stored"
