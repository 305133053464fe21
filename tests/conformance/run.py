"""Runs Ceph's s3-tests against a fresh three-zone cluster, with the suite's own cleanup, and prints what failed.

    run.py SUITE PYTEST              the tests in scope.txt
    run.py SUITE PYTEST --all        all in test_s3.py and test_headers.py
    run.py SUITE PYTEST -k WORDS     the tests that pytest's -k picks

SUITE is a checkout of https://github.com/ceph/s3-tests, and PYTEST a pytest that has its requirements.
"""

import argparse
import configparser
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, redirect_stdout
from pathlib import Path
from xml.etree import ElementTree

sys.path.insert(0, str(Path(__file__).parent.parent))
from harness import Cluster, run

SCOPE = [line for line in Path(__file__).with_name("scope.txt").read_text().splitlines() if not line.startswith("#")]
# In these Cobble follows Amazon, as README.md says.
AMAZON_DIFFERS = {
    "test_bucket_recreate_overwrite_acl",
    "test_bucket_recreate_new_acl",
    "test_object_raw_get_x_amz_expires_out_max_range",
    "test_object_raw_get_x_amz_expires_out_positive_range",
    "test_object_raw_put_authenticated_expired",
    "test_multipart_resend_first_finishes_last",
    "test_copy_part_enc[sse-c-sse-c-STANDARD-STANDARD-8388608]",
}
USERS = ("s3 main", "s3 alt", "s3 tenant", "iam", "iam root", "iam alt root")
# Each has its own keys, since some tests count a user's buckets. They take turns among the nodes.
WORKERS = 12


def configure(cluster, node, suite, path):
    config = configparser.RawConfigParser()
    config.read(suite / "s3tests.conf.SAMPLE")
    config["DEFAULT"].update(host=node.host, port=str(node.s3_port))
    for user in USERS:
        name = f"{user} {path.stem}"
        key = cluster.new_key(name)
        ids = {"access_key": key["access_key_id"], "user_id": key["access_key_id"]}
        config[user].update(ids, secret_key=key["secret_access_key"], display_name=name)
    with open(path, "w") as file:
        config.write(file)


def run_suite(cluster, arguments, worker, *options):
    config = cluster.dir / f"{worker}.conf"
    configure(cluster, cluster.nodes[worker % len(cluster.nodes)], arguments.suite, config)
    place = {"cwd": arguments.suite / "s3tests/functional", "env": {"S3TEST_CONF": config, "PATH": os.environ["PATH"]}}
    return run(arguments.pytest, "-p", "no:cacheprovider", *options, check=False, timeout=1800, **place).stdout


def collected(cluster, arguments):
    options = ["--collect-only", "-q", "-k", arguments.k or "", "test_s3.py", "test_headers.py"]
    lines = run_suite(cluster, arguments, WORKERS, *options).splitlines()
    return [line.removeprefix("s3tests/functional/") for line in lines if "::" in line]


def outcomes(cluster, arguments, worker, selection):
    """For each test, why it did not pass, or None."""
    report = cluster.dir / f"{worker}.xml"
    run_suite(cluster, arguments, worker, f"--junitxml={report}", *selection)
    for case in ElementTree.parse(report).iter("testcase"):
        yield (
            case.get("name"),
            next((f"{bad.tag}: {bad.get('message')}" for bad in case if bad.tag != "properties"), None),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", type=Path)
    parser.add_argument("pytest")
    parser.add_argument("-k")
    parser.add_argument("--all", action="store_true")
    arguments = parser.parse_args()

    with (
        redirect_stdout(sys.stderr),
        closing(Cluster(tempfile.mkdtemp())) as cluster,
        ThreadPoolExecutor(WORKERS) as pool,
    ):
        cluster.form()
        tests = collected(cluster, arguments) if arguments.all or arguments.k else SCOPE
        selections = [tests[worker::WORKERS] for worker in range(min(WORKERS, len(tests)))]
        found = pool.map(lambda job: dict(outcomes(cluster, arguments, *job)), enumerate(selections))
        results = {name: problem for part in found for name, problem in part.items()}
    for name, problem in sorted(results.items()):
        if problem:
            print(f"{name}  {problem.splitlines()[0][:200]}")
    print(f"{list(results.values()).count(None)} of {len(results)} passed")
    if tests is SCOPE:
        failed = {name for name, problem in results.items() if problem}
        if len(results) != len(SCOPE) or failed != AMAZON_DIFFERS:
            sys.exit(f"all {len(SCOPE)} should run, and just these should fail: {sorted(AMAZON_DIFFERS)}")


if __name__ == "__main__":
    main()
