"""Deleting makes room under a quota at once."""

from exported import answer


def test_an_emptied_bucket_takes_an_upload_just_after_a_burst_of_requests(cluster, s3):
    """A node rations its counts, so this takes requests that come quickly."""
    for _ in range(30):
        it, names = {"Bucket": cluster.new_bucket()}, [{"Key": str(number)} for number in range(20)]
        cluster.nodes[0].cli("bucket", "quota", it["Bucket"], "--size", "200kB")
        for name in names:
            s3.put_object(**it, **name, Body=bytes(7000))
        for _ in range(20):
            answer(s3.put_object, **it, Key="large", Body=bytes(80_000))
        assert "Errors" not in s3.delete_objects(**it, Delete={"Objects": [*names, {"Key": "large"}]})
        refusal = answer(s3.put_object, **it, Key="large", Body=bytes(80_000)).get("refused")
        assert not refusal, f"the empty bucket answers {refusal}"
