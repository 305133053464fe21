"""Runs every recipe of docs/members/guide.md as a new member would, with each tool's default settings."""

import random
import re

import pytest
from harness import ROOT, client_environment, run, trusting
from wire import MIB, read, send

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'
GUIDE = (ROOT / "docs/members/guide.md").read_text()
FILES = {
    "photos/cat.jpg": 70_000,
    "photos/film.mp4": 21 * MIB,
    "photos/été 2027/plage #1.jpg": 9,
    "site/index.html": 50,
    "site/404.html": 40,
}
# Where a block that is not shell goes, and the command that then runs it.
PLACES = {"ini": (".s3cfg", ""), "python": ("recipe.py", "python recipe.py"), "js": ("recipe.mjs", "node recipe.mjs")}


@pytest.mark.parametrize("cluster", ["http", "https"], indirect=True)
def test_every_recipe(cluster, s3, tmp_path):
    node, friend, files = (
        cluster.nodes[0],
        cluster.new_key("friend"),
        {name: random.randbytes(size) for name, size in FILES.items()},
    )
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)
    (tmp_path / "node_modules").symlink_to(ROOT / "tests/javascript/node_modules")
    guide, script = GUIDE, []
    for shown, real in {
        "https://lyon.site.example.org": cluster.endpoint(),
        "lyon.site.example.org": node.s3_url.removeprefix("http://"),
        "use_https = True": f"use_https = {bool(cluster.certificate)}",
        "'1 hour ago'": "now",
        "YOUR_KEY_ID": cluster.key["access_key_id"],
        "YOUR_SECRET": cluster.key["secret_access_key"],
        "FRIENDS_ID": friend["access_key_id"],
    }.items():
        guide = guide.replace(shown, real)
    for language, block in re.findall(r"```(sh|ini|python|js)\n(.*?)```", guide, re.DOTALL):
        if language != "sh":
            name, command = PLACES[language]
            (tmp_path / name).write_text(block)
        script.append(block if language == "sh" else command)

    environment = {"HOME": tmp_path, "LANG": "C.UTF-8", "PATH": client_environment(node.s3_url, cluster.key)["PATH"]}
    environment |= trusting(cluster.certificate)
    printed = run("bash", "-exc", "\n".join(script), cwd=tmp_path, env=environment, timeout=500).stdout
    printed = printed.replace("https:", "http:")

    cat, film = files["photos/cat.jpg"], files["photos/film.mp4"]
    for copy in ("s3cmd", "python", "javascript", "encrypted"):
        assert (tmp_path / f"from-{copy}.mp4").read_bytes() == film, copy
    for copy in ("from-restic/photos", "recovered/photos", "rescued/photos", "from-rclone"):
        run("diff", "-r", tmp_path / "photos", tmp_path / copy)
    assert (tmp_path / "from-aws.jpg").read_bytes() == read(s3, "ada-javascript", "cat.jpg") == cat
    assert [send("GET", link).body for link in re.findall(r"^http://\S+Signature=\S+$", printed, re.MULTILINE)] == [
        cat,
        film,
    ]
    assert [
        send("GET", f"{node.s3_url}/{path}").body for path in ("ada-archive/cat.jpg", "ada-javascript/note.txt")
    ] == [cat, b"hello"]
    assert send("GET", f"{node.s3_url}/", {"Host": "ada-site.web.test"}).body == files["site/index.html"]
    assert read(cluster.s3(key=friend), "ada-photos", "2027/cat.jpg") == cat
