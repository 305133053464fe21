"""A search of the log shows each change, or says what it lacks."""

import base64
import itertools
import json
import os
import time

from support.harness import each, eventually, known_issue, need, slow, with_control
from support.steps import answered, delete_in_batches, done, kill, put


@slow
@known_issue(2193, "deletions the log lacks", by_chance=True)
@with_control
def test_the_log_of_changes_shows_both_changes_of_one_microsecond(lyon, control):
    """Three nodes take batches of deletions until two changes have one time. Further changes then push that pair
    to where the command asks for its next thousand. In the control they push none there."""
    turns, deleted = itertools.count(), set()

    def search():
        found = json.loads(need(lyon.cli("changes", "photos", "--limit", 10**6, "--json"), "a search"))
        need(not found["gaps"] and not found["silent_nodes"] and not found["next"], "a search that claims to be whole")
        return found["items"]

    def delete(node, count=1000):
        turn = next(turns)
        deleted.update(keys := [f"{turn}-{number}" for number in range(count)])
        delete_in_batches(node, keys)

    def places_of_ties():
        each(delete, 8 * lyon.cluster.nodes, threads=6)
        times = [item["time"] for item in search()]
        return [place for place in range(1, len(times)) if times[place - 1] == times[place]]

    ties = places_of_ties() if control else need(eventually(places_of_ties, 240), "two changes of one microsecond")
    near_ties = {(place + off) % 1000 for place in ties for off in range(-3, 4)}
    delete(lyon, 1000 - (min(set(range(1000)) - near_ties, default=0) if control else ties[0] % 1000))

    missing = deleted - {item["key"] for item in search()}
    assert not missing, f"of {len(deleted)} deletions the log lacks {sorted(missing)}"


@slow
@known_issue(2318, "the change is gone from the log")
@with_control
def test_one_member_pushes_no_other_members_change_out_of_the_log(new_cluster, control):
    """The disks have 400 MB. A member whose quota is 1 kB deletes 40,000 made-up keys of 1 kB, or in the control
    1,000."""
    cluster = new_cluster(disk="400m", tuning='collection_delay = "4s"')
    lyon = cluster.nodes[0]
    put(lyon, "/photos/evidence")
    key = cluster.new_member("own", "1kB")
    for _ in range(1 if control else 40):
        keys = "".join(
            f"<Object><Key>{base64.urlsafe_b64encode(os.urandom(750)).decode()}</Key></Object>" for _ in range(1000)
        )
        done(
            answered(
                lambda: lyon.s3("POST", "/own?delete", f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode(), key=key)
            )
        )
    time.sleep(6)
    found = json.loads(need(lyon.cli("changes", "photos/evidence", "--json"), "a search"))
    assert found["items"], f"the change is gone from the log: {found}"


@slow
@known_issue(2319, "of 60 deletions are in the log", by_chance=True)
@with_control
def test_a_search_tells_that_a_crash_has_cost_the_log_some_changes(lyon, control):
    """lyon is killed just after twenty deletions, or in the control stopped."""
    paths = lyon.store("note", 20, 10)
    time.sleep(6)
    for attempt in range(3):
        need(set(each(lambda path: lyon.s3("DELETE", f"{path}-{attempt}").status, paths)) == {204}, "its deletions")
        lyon.stop() if control else kill(lyon)
        lyon.start()
        need(eventually(lyon.cluster.is_whole, 60), "lyon to restart")
    found = json.loads(lyon.cli("changes", "photos/note", "--json"))
    logged = sum(it["action"] == "DeleteObject" for it in found.pop("items"))
    assert logged == 60 or found["gaps"], f"{logged} of 60 deletions are in the log, and the search adds only {found}"
    assert not (control and found["gaps"]), f"stops in good order are reported as gaps: {found}"
