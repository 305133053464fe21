"""How long a signed form works."""

import base64
import hashlib
import hmac
import json
from datetime import UTC, datetime, timedelta

import urllib3
from support.harness import known_issue, with_control


def form(key, signed, lasts):
    """As boto3's `generate_presigned_post` makes it at the time `signed`."""
    scope = f"{signed:%Y%m%d}/us-east-1/s3/aws4_request"
    fields = {"key": "upload", "x-amz-algorithm": "AWS4-HMAC-SHA256", "x-amz-date": f"{signed:%Y%m%dT%H%M%SZ}"}
    fields["x-amz-credential"] = f"{key.access_key}/{scope}"
    conditions = [{"bucket": "photos"}, *({name: value} for name, value in fields.items())]
    policy = base64.b64encode(json.dumps({"expiration": f"{signed + lasts:%FT%TZ}", "conditions": conditions}).encode())
    secret = f"AWS4{key.secret_key}".encode()
    for part in [*scope.encode().split(b"/"), policy]:
        secret = hmac.digest(secret, part, hashlib.sha256)
    return fields | {"policy": policy.decode(), "x-amz-signature": secret.hex(), "file": ("a", b"x")}


@known_issue(2571, "over a week old")
@with_control
def test_a_form_works_for_a_week_at_most(lyon, control):
    """The control is a form of a week, which works on its sixth day and not on its ninth."""
    def post(days_old):
        fields = form(lyon.cluster.key, datetime.now(UTC) - timedelta(days_old), timedelta(7 if control else 3650))
        return urllib3.request("POST", f"http://127.0.0.1:{lyon.port}/photos", fields=fields).status

    assert not control or post(5) == 204
    assert post(8) in (400, 403) and post(400) in (400, 403), "a form that is over a week old has stored its file"
