"""Lifecycle rules that are put without an id."""

from support.harness import need, with_control
from support.memory_limits import answer, client


@with_control
def test_a_rule_without_an_id_gets_one_that_is_free(lyon, control):
    """The rules are read, the first is dropped, and one is added. The control drops none."""
    s3 = client(lyon)
    rule = lambda prefix: {"Status": "Enabled", "Filter": {"Prefix": prefix}, "Expiration": {"Days": 30}}

    def put(rules):
        return answer(s3.put_bucket_lifecycle_configuration, Bucket="photos", LifecycleConfiguration={"Rules": rules})

    need(put([rule("a/"), rule("b/")]) == 200, "rules")
    rules = s3.get_bucket_lifecycle_configuration(Bucket="photos")["Rules"]

    assert (got := put(rules[0 if control else 1 :] + [rule("c/")])) == 200, got
    rules = s3.get_bucket_lifecycle_configuration(Bucket="photos")["Rules"]
    assert put([rule("d/"), *rules]) == 200
    assert s3.get_bucket_lifecycle_configuration(Bucket="photos")["Rules"][1:] == rules
