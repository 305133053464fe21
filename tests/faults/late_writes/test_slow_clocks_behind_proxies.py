"""A client whose clock is behind, at the guide's proxy."""

import datetime
import time

import botocore.auth
import botocore.session
from botocore.config import Config
from support.harness import need, slow, with_control
from support.memory_limits import answer
from support.proxies import proxy_to


def fill_a_new_bucket(lyon, monkeypatch, control, is_made_again):
    """The client's clock is 20 s behind, and nobody has ever written the key. The control goes to the node itself."""
    now, key = botocore.auth.get_current_datetime, lyon.cluster.key
    if is_made_again:
        need([lyon.s3(method, "/backups").status for method in ("PUT", "DELETE")] == [200, 204], "a deleted bucket")
    time.sleep(25)  # The nodes' start is not to matter.
    monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: now() - datetime.timedelta(seconds=20))
    s3 = botocore.session.get_session().create_client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://127.0.0.1:{lyon.port + (0 if control else 5)}",
        aws_access_key_id=key.access_key,
        aws_secret_access_key=key.secret_key,
        config=Config(retries={"total_max_attempts": 3}),
    )
    with proxy_to(lyon, "guide"):
        s3.create_bucket(Bucket="backups")
        time.sleep(5)
        answers = [answer(s3.put_object, Bucket=name, Key="first", Body=b"x") for name in ("photos", "backups")]
    assert answers == [200, 200], f"new keys in an old and a new bucket got {answers}"


@slow
@with_control
def test_a_client_whose_clock_is_behind_fills_its_new_bucket_through_a_proxy(lyon, monkeypatch, control):
    fill_a_new_bucket(lyon, monkeypatch, control, is_made_again=False)


@slow
@with_control
def test_it_fills_a_bucket_that_it_has_made_again(lyon, monkeypatch, control):
    fill_a_new_bucket(lyon, monkeypatch, control, is_made_again=True)
