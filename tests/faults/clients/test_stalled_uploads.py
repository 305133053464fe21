"""A visitor who stalls uploads by presigned URLs."""

import socket
import time
from contextlib import ExitStack, suppress

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from support.harness import STRANGER, with_control
from support.steps import MB, done
from support.visitors import shared_film


@with_control
def test_stalled_uploads_leave_room_for_another_members_link(lyon, control):
    """From one address he stalls uploads by URLs of eight members, or in the control downloads."""
    film = shared_film(lyon, "photos", lyon.cluster.key)
    method, length = ("GET", 0) if control else ("PUT", 8 * MB)
    with ExitStack() as held:
        for number in range(8):
            key, path = lyon.cluster.new_member(f"other{number}"), f"/other{number}/file"
            done(lyon.s3("PUT", path, bytes(8 * MB), key=key))
            request = AWSRequest(method, f"http://127.0.0.1:{lyon.port}{path}")
            S3SigV4QueryAuth(key, "s3", "us-east-1", expires=3600).add_auth(request)
            head = f"{method} /{request.url.split('/', 3)[3]} HTTP/1.1\r\nHost: 127.0.0.1:{lyon.port}\r\n"
            for _ in range(70):
                connection = held.enter_context(socket.create_connection(("127.0.0.1", lyon.port), 5, ("127.0.0.3", 0)))
                with suppress(OSError):
                    connection.sendall(f"{head}Content-Length: {length}\r\n\r\n".encode() + bytes(length // 400))
            time.sleep(1)
        time.sleep(9)
        reads = [lyon.s3("GET", film, key=STRANGER).status for _ in range(3)]
    assert set(reads) == {200}, f"a visitor of another member's link gets {reads}"
