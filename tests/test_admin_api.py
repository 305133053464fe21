"""The admin API refuses what it does not understand, records every act, and destroys no more than was shown."""

import json
import re

import pytest
from harness import http, wait_for

CHANGES_NOTHING = {"/v1/catch-up", "/v1/trust-list/draft"}


@pytest.fixture
def api(cluster):
    def call(path, body=None, method=None):
        node = cluster.nodes[0]
        method = method or ("GET" if body is None else "POST")
        status, text = http(f"{node.admin_url}/v1/{path.removeprefix('/v1/')}", node.admin_token, method, body)
        return status, json.loads(text)

    return call


def describe(cluster):
    return json.loads(http(f"{cluster.nodes[0].admin_url}/openapi.json")[1])


def operations(description):
    for route, methods in description["paths"].items():
        for method, operation in methods.items():
            schema = operation.get("requestBody", {}).get("content", {}).get("application/json", {}).get("schema", {})
            yield method.upper(), route, re.sub(r"\{\w+\}", "nobody", route), resolve(description, schema)


def resolve(description, schema):
    schema = next((it for it in schema.get("oneOf", []) if "$ref" in it), schema)
    return description["components"]["schemas"][schema["$ref"].split("/")[-1]] if "$ref" in schema else schema


def test_every_operation_refuses_an_unknown_field_or_parameter_by_its_name(cluster, api):
    description, nested = describe(cluster), set()
    for method, route, path, schema in operations(description):
        tries = [(f"{path}?surplus=1", None), (path, {"surplus": "1"})]
        for name, field in schema.get("properties", {}).items():
            if "properties" in resolve(description, field):
                tries.append((path, {name: {"surplus": 1}}))
                nested.add(name)
        for url, body in tries:
            status, answer = api(url, body, method)
            assert status == 400 and "surplus" in answer["error"], (method, route, body, answer)
        assert api(path, [None, None], method)[0] == 400, route
    assert nested >= {"scope", "quota", "shown"}
    status, answer = api("invitations", {"uses": "many", "valid_seconds": 1})
    assert status == 422 and "uses" in answer["error"]
    assert api("keys", {"name": "ro", "account": "tests", "read_only": True})[0] == 400
    assert "ro" not in [key["name"] for key in api("accounts/tests")[1]["keys"]]


def test_a_missing_field_lifts_no_limit(cluster, api):
    key = api("accounts", {"name": "limited", "quota": {"bytes": 5000}})[1]
    assert api("accounts/limited")[1]["quota"] == {"bytes": 5000, "objects": None}
    cluster.s3(key=key).create_bucket(Bucket="limited")
    for place in "accounts/limited", "buckets/limited", f"keys/{key['access_key_id']}":
        for body in {"bytes": 7000, "objects": 1}, {"objects": 2}:
            assert api(f"{place}/quota", body)[0] == 200
        assert api(f"{place}/quota", {"size": 1})[0] == 400
        assert api(place)[1]["quota"] == {"bytes": 7000, "objects": 2}
        api(f"{place}/quota", {"bytes": None})
        assert api(place)[1]["quota"] == {"bytes": None, "objects": 2}
    api("default-quota", {"bytes": 10**12})
    assert api("default-quota", {"objects": None})[1] == {"bytes": 10**12, "objects": None}

    node, expire = cluster.nodes[0], f"keys/{key['access_key_id']}/expire"
    api(expire, {"in_seconds": 1000})
    assert api(expire, {"seconds": 5})[0] == 400 and api(expire, method="POST")[0] >= 400
    assert api(f"keys/{key['access_key_id']}")[1]["expires"]
    node.cli("key", "expire", key["access_key_id"], "--never")
    node.cli("account", "quota", "limited", "--size", "1GB")
    shown = api(f"keys/{key['access_key_id']}")[1]
    assert (shown["expires"], shown["quota"]) == (None, {"bytes": 10**9, "objects": 2})
    assert "in_seconds" in describe(cluster)["components"]["schemas"]["Expiry"]["required"]


def test_a_name_has_no_spaces_at_its_ends(api):
    for name in " tests ", "   ", "tests\u00a0":
        assert [api(path, {"name": name})[0] for path in ("accounts", "keys", "accounts/tests/rename")] == [400] * 3


def test_every_changing_operation_is_in_the_audit_log(cluster, api):
    def acts():
        return [json.dumps(act) for act in api("audit")[1]["items"]]

    wait_for("the acts that formed the cluster", lambda: any("apply layout" in act for act in acts()))
    for method, route, path, schema in operations(describe(cluster)):
        if method != "GET" and route not in CHANGES_NOTHING:
            before = len(acts())
            # Each field that it needs has a value that no handler takes, and each name is nobody's.
            api(path, dict.fromkeys(schema.get("required", []), 0.5) or None, method)
            wait_for(f"an entry on {route}", lambda before=before: len(acts()) > before)


def test_the_audit_log_says_what_was_made_and_has_no_secret(cluster, api):
    node = cluster.nodes[0]
    first = node.json("account", "create", "grace")
    second = node.json("key", "create", "laptop", "--account", "grace", "--read-only")
    node.cli("account", "quota", "grace", "--size", "3GB")
    third = node.json("key", "rotate", second["access_key_id"])
    node.cli("settings", "set", "redirect_to_https=false")
    wanted = [
        ("change settings", "redirect_to_https"),
        ("rotate key", f"{second['access_key_id']} of grace"),
        ("set account quota", "grace bytes=3000000000"),
        ("create key", f"as {second['access_key_id']} of grace"),
        ("create account", f"as {first['access_key_id']} of grace"),
    ]

    def is_logged():
        latest = zip(node.json("audit"), wanted, strict=False)
        return all((act["action"], act["outcome"]) == (it[0], "done") and it[1] in act["subject"] for act, it in latest)

    wait_for("the five acts", is_logged)
    acts = node.json("audit")
    assert "read-only" in acts[3]["subject"]
    assert not any(key["secret_access_key"] in json.dumps(acts) for key in (first, second, third))
    paged, page = [], api("audit?limit=2")[1]
    while page["next"]:
        paged, page = paged + page["items"], api(f"audit?limit=2&after={page['next']}")[1]
    assert paged + page["items"] == acts


@pytest.mark.parametrize("kind", ["account", "bucket"])
def test_a_deletion_destroys_no_more_than_was_shown(cluster, api, kind):
    name = f"doomed-{kind}"
    s3 = cluster.s3(key=api("accounts", {"name": name})[1])
    s3.create_bucket(Bucket=name)
    s3.put_object(Bucket=name, Key="a", Body=b"data")
    whole = {"buckets": [name], "bytes": 4, "objects": 1}
    wait_for("it to be counted", lambda: api(f"{kind}s/{name}")[1]["usage"]["objects"] == 1)
    for less in {"buckets": []}, {"bytes": 3}, {"objects": 0}:
        status, answer = api(f"{kind}s/{name}/delete", {"shown": whole | less})
        assert status == 409 and "more than you were shown" in answer["error"]
        assert s3.get_object(Bucket=name, Key="a")["Body"].read() == b"data"
    assert api(f"{kind}s/{name}/delete", {"shown": whole})[0] == 200
    wait_for("it to go", lambda: api(f"buckets/{name}")[0] == 404)
