"""The repository for apt, as apt sees it, and the manuals in its package."""

import os
import re
import shutil

import pytest
from harness import COBBLE, ROOT, run
from links import broken_links


@pytest.fixture(scope="module")
def repository(tmp_path_factory):
    work = tmp_path_factory.mktemp("repository")
    (folder := work / "apt").mkdir()
    (home := work / "gnupg").mkdir(0o700)
    gpg = ("gpg", "--homedir", home, "--batch")
    run(*gpg, "--passphrase", "", "--quick-generate-key", "Test", "ed25519", "sign", "never")
    run(*gpg, "--output", work / "key", "--export-secret-keys")
    run("gpgconf", "--homedir", home, "--kill", "all")
    run(ROOT / "packaging/build-deb", COBBLE, folder, timeout=500)
    run(ROOT / "packaging/build-repository", folder, work / "key")
    yield folder
    shutil.rmtree(work)


def download(repository, folder):
    """With an apt that knows no other repository, and changes nothing outside `folder`."""
    (folder / "lists/partial").mkdir(parents=True)
    (folder / "sources.list").write_text(f"deb [signed-by={repository}/cobble.gpg] copy:{repository} ./\n")
    places = {
        "Etc::SourceList": folder / "sources.list",
        "Etc::SourceParts": os.devnull,
        "State::Lists": folder / "lists",
    }
    options = [f"-oDir::{name}={path}" for name, path in (places | {"Cache": folder}).items()]
    script = 'apt-get "$@" --error-on=any update && apt-get "$@" download cobble'
    return run("sh", "-c", script, "sh", "-oAPT::Sandbox::User=", *options, cwd=folder, check=False)


def test_apt_takes_the_package_whose_manuals_have_every_page_that_they_link_to(repository, tmp_path):
    said = download(repository, tmp_path)
    assert said.returncode == 0, said.stderr
    [package] = tmp_path.glob("*.deb")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    docs = tmp_path / "root/usr/share/doc/cobble"
    pages = [*docs.glob("*.md"), *docs.glob("docs/**/*.md")]
    assert {docs / f"docs/{page}.md" for page in ("members/guide", "members/s3", "operators/metrics")} <= set(pages)
    assert not [link for link in broken_links(pages) if ".md" in link.split(": ")[1]]
    unit = (tmp_path / "root/usr/lib/systemd/system/cobble.service").read_text()
    assert (tmp_path / "root" / re.search("Documentation=file:/(.*)", unit)[1]).exists()


@pytest.mark.parametrize(
    "file, old, new", [("InRelease", "Origin: Cobble", "Origin: Gobble"), ("Packages", "net", "nut")]
)
def test_apt_refuses_a_repository_that_was_altered(repository, tmp_path, file, old, new):
    shutil.copytree(repository, altered := tmp_path / "altered")
    (altered / file).write_text((altered / file).read_text().replace(old, new))
    said = download(altered, tmp_path)
    assert said.returncode != 0 and re.search("signatures were invalid|Hash Sum mismatch|Sub-process", said.stderr)
