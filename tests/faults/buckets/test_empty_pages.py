"""Listings among deleted keys that cannot be skipped. `tests/test_short_pages.py` has those that can."""

from support.harness import eventually, need
from support.steps import delete_in_batches, listing, move, put, stage


def test_no_listing_of_a_moving_bucket_has_an_empty_page(lyon):
    """The move waits for porto, and meanwhile every tombstone in its new shards must be fetched."""
    put(lyon, "/photos/logs/kept")
    need(move(lyon, 8), "the move to begin")
    need(eventually(lambda: str(stage(lyon)).lower() == "draining", 60), "writes to go to the new shards")
    lyon.cluster.nodes[2].stop()
    delete_in_batches(lyon, [f"logs/{number:0990}" for number in range(4000)])
    need(stage(lyon), "the bucket to be moving still")
    for kind in "list-type=2", "encoding-type=url", "versions":
        page = listing(lyon, f"{kind}&max-keys=1&prefix=logs%2F")
        assert [key.text for key in page.iter("Key")] == ["logs/kept"], kind
        page = listing(lyon, f"delimiter=%2F&{kind}&max-keys=1")
        assert page.findtext("CommonPrefixes/Prefix") == "logs/", kind
