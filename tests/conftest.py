from contextlib import ExitStack, closing

import pytest
from browser import Browser
from harness import Cluster
from internet import Internet
from moving import Move
from other_store import Minio
from page_name import Person
from programs import programs  # noqa: F401


@pytest.fixture(scope="module")
def cluster(request, tmp_path_factory):
    """Three zones that a file's tests share and must leave healthy. The file's `SETTINGS` go into each cobble.toml.
    With the parameter "https", its clients use that."""
    with closing(Cluster(tmp_path_factory.mktemp("cluster"), getattr(request.module, "SETTINGS", ""))) as shared:
        if getattr(request, "param", "http") == "https":
            shared.use_https()
        yield shared.form()


@pytest.fixture
def new_cluster(tmp_path_factory):
    """Makes clusters, not yet formed, that a test may break as it likes."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(closing(Cluster(tmp_path_factory.mktemp("cluster"), **options)))


@pytest.fixture(scope="module")
def internet(tmp_path_factory):
    """Not yet started."""
    with Internet(tmp_path_factory.mktemp("internet")) as made:
        yield made


@pytest.fixture
def browser():
    browser = Browser()
    yield browser
    browser.driver.quit()


@pytest.fixture(scope="module")
def persons_browser(cluster):
    with closing(Person(cluster)) as made:
        yield made


@pytest.fixture
def person(persons_browser, tmp_path):
    """At the members' page, in a new tab, with a new account and a device that has no passkey yet."""
    with persons_browser.in_new_tab(tmp_path) as tab:
        yield tab


@pytest.fixture
def s3(cluster):
    return cluster.s3()


@pytest.fixture
def bucket(cluster):
    return cluster.new_bucket()


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with closing(Minio(tmp_path_factory.mktemp("minio"))) as store:
        yield store


@pytest.fixture
def move(cluster, minio):
    """Its runs take no grants, so accounts that other tests have imported do not matter."""
    return Move(cluster, minio, "--no-grants")
