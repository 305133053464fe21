"""What a thin line still carries of an upload whose client has left."""

import os
import time

import pytest
from support.harness import known_issue, need, slow, with_control
from support.homes import MIB, Home


@slow
@known_issue(2317, "MiB were sent from 3 to 53 s", by_chance=True)
@with_control
def test_nothing_more_is_sent_for_a_client_that_read_while_it_sent_and_has_left(new_cluster, control):
    """As Go's client does, it takes what the node sends meanwhile. In the control it does not."""
    home, body = Home(new_cluster, 2, by_setting=True), os.urandom(64 * MIB)
    connection = home.node.begin("PUT", "/photos/film", len(body))
    connection.sock.settimeout(3)
    with pytest.raises(TimeoutError):
        connection.send(body)
    control or need(connection.sock.recv(100), "an early byte")
    connection.close()
    time.sleep(3)
    assert (sent := home.sent_in(50)) < 1, f"{sent:.1f} MiB were sent from 3 to 53 s after the client had left"
