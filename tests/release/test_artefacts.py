"""The main job, from each artefact that `./run dist` has built. Run it by `./run test dist`."""

import json
import os
import platform
import random
import subprocess

import pytest
from guests import MACHINES, booted
from harness import TARGET, ZONES, Cluster, conda_program, http, run, s3_client, wait_for

DIST = TARGET / "dist"
NATIVE = {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()]


def only(pattern):
    [path] = DIST.glob(pattern)
    return path


def unpacked(kind, architecture, folder):
    folder.mkdir()
    if kind == "deb":
        run("dpkg-deb", "--extract", only(f"*_{architecture}.deb"), folder)
    else:
        run("tar", "--extract", "--file", only(f"*-{kind}-{architecture}.tar*"), cwd=folder)
    if kind == "image":
        for layer in list(folder.glob("*.tar")):
            run("tar", "--extract", "--file", layer, cwd=folder)
    [program] = [*folder.glob("usr/bin/cobble"), *folder.glob("cobble-*/cobble")]
    return program


def main_job(clients, take_the_last_site_away):
    """Uploads and reads through any site, also while one is away. Returns what was stored."""
    stored = {}

    def round_through(sites):
        for at, s3 in enumerate(sites):
            for size, checksum in (0, "CRC32"), (5_000, "CRC32C"), (450_000, "SHA256"), (9_000_000, "CRC64NVME"):
                key = f"{len(sites)}-{at}-{size}"
                stored[key] = random.randbytes(size)
                s3.put_object(Bucket="photos", Key=key, Body=stored[key], ChecksumAlgorithm=checksum)
        for s3 in sites:
            check(s3, stored)

    clients[0].create_bucket(Bucket="photos")
    round_through(clients)
    take_the_last_site_away()
    round_through(clients[:-1])
    return stored


def serving(ports):
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    wait_for("every site to serve", lambda: all(http(f"{url}/_cobble/health")[0] == 200 for url in urls), 300)
    return urls


def check(s3, stored):
    assert [it["Key"] for it in s3.list_objects_v2(Bucket="photos")["Contents"]] == sorted(stored)
    assert all(s3.get_object(Bucket="photos", Key=key)["Body"].read() == body for key, body in stored.items())


def test_the_checksums_cover_every_artefact():
    checked = run("sha256sum", "--check", "--strict", "SHA256SUMS", cwd=DIST).stdout
    assert all(f"{path.name}: OK" in checked for path in DIST.glob("c*"))


@pytest.mark.parametrize("architecture", MACHINES)
def test_every_artefact_holds_one_program_that_needs_no_library(architecture, tmp_path):
    programs = [unpacked(kind, architecture, tmp_path / kind) for kind in ("linux", "deb", "image")]
    assert len({program.read_bytes() for program in programs}) == 1
    described = run("readelf", "--dynamic", "--sections", "--segments", programs[0]).stdout
    assert not [word for word in ("NEEDED", "INTERP", ".symtab") if word in described]


def test_the_program_does_the_main_job(tmp_path):
    (folder := tmp_path / "nodes").mkdir()
    cluster = Cluster(folder, binary=unpacked("linux", NATIVE, tmp_path / "program"))
    try:
        porto = cluster.form().nodes[-1]
        stored = main_job([cluster.s3(node) for node in cluster.nodes], porto.kill)
        porto.start()
        porto.wait_ready()
        check(cluster.s3(porto), stored)
    finally:
        cluster.close()


@pytest.mark.parametrize("architecture", MACHINES)
def test_it_does_so_on_an_old_processor_with_no_library_at_all(architecture, tmp_path):
    ports = [8000, 8010, 8020]
    with booted(architecture, unpacked("linux", architecture, tmp_path / "program"), ports, tmp_path) as guest:
        guest.run("export COBBLE_CAPACITY=500MB COBBLE_JOIN_FILE=/data/token XDG_CACHE_HOME=/data/cache")
        for zone, port in zip(ZONES, ports):
            addresses = f"--s3 0.0.0.0:{port} --admin 127.0.0.1:{port + 1} --listen 127.0.0.1:{port + 2}"
            founding = "--first-nodes 3 --partitions 64" if zone == "lyon" else ""
            guest.run(
                f"cobble run --dir /data/{zone} --zone {zone} {addresses} {founding} 2>/data/{zone}.log & last=$!"
            )
        urls = serving(ports)
        guest.run("cobble wait --dir /data/lyon")
        key = json.loads(guest.run("cobble key create me --json --dir /data/lyon 2>/dev/null"))
        main_job([s3_client(url, key) for url in urls], lambda: guest.run("kill -9 $last"))


@pytest.fixture
def compose(tmp_path):
    """Docker Compose, in front of a Podman that has only our image."""
    (settings := tmp_path / "containers.conf").write_text(f"""
        containers = {{cgroups = "disabled", default_ulimits = []}}
        engine = {{cgroup_manager = "cgroupfs", events_logger = "file", runtime = "crun"}}
        network = {{network_backend = "netavark", network_config_dir = "{tmp_path}/networks"}}
    """)
    socket = tmp_path / "socket"
    env = os.environ | {"CONTAINERS_CONF": str(settings), "DOCKER_HOST": f"unix://{socket}"}
    podman = ["podman", "--root", tmp_path / "storage", "--storage-driver", "vfs"]
    run(*podman, "load", "--input", only(f"*-image-{NATIVE}.tar"), env=env)
    command = [conda_program("docker-compose"), "--file", DIST / "compose.yaml"]
    with subprocess.Popen([*podman, "system", "service", "--time", "0", env["DOCKER_HOST"]], env=env) as service:
        try:
            wait_for("Podman to listen", socket.exists)
            yield lambda *words: run(*command, *words, env=env).stdout
            print(run(*command, "logs", env=env).stdout)
            run(*command, "down", "--volumes", env=env)
        finally:
            service.terminate()


def test_the_compose_file_starts_three_sites_that_outlive_their_containers(compose):
    def start():
        compose("up", "--detach")
        urls = serving([9000, 9010, 9020])
        compose("exec", "lyon", "cobble", "wait")
        return urls

    urls = start()
    key = json.loads(compose("exec", "lyon", "cobble", "key", "create", "me", "--json"))
    stored = main_job([s3_client(url, key) for url in urls], lambda: compose("kill", "porto"))
    compose("down")
    start()
    compose("stop", "lyon")
    check(s3_client(urls[2], key), stored)
