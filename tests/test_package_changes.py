"""Installing another release's package on a machine that has a node."""

import re
import shutil

import pytest
from harness import COBBLE, ROOT, run, wait_for
from programs import needs_root, with_control


RELEASE_0_5 = "3408e68f"
# Changes to these folders go to a layer in memory, which only this script sees.
MACHINE = """
mount -t tmpfs layers "$LAYERS"
for folder in etc usr var; do
  mkdir "$LAYERS/$folder" "$LAYERS/$folder.work"
  mount -t overlay overlay -o "lowerdir=/$folder,upperdir=$LAYERS/$folder,workdir=$LAYERS/$folder.work" /$folder
done
mount -t tmpfs no-systemd /run
rm -rf /var/lib/cobble
dpkg --install "$INSTALLED" >&2
mount --bind "$NODE" /var/lib/cobble
dpkg --install "$WANTED" >&2 || echo refused
"""


@pytest.fixture(scope="module")
def packages(programs, tmp_path_factory):
    """Those of 0.5 and of this release, each from its own scripts."""
    folder = tmp_path_factory.mktemp("packages")
    run(
        "sh",
        "-c",
        f"git -C {ROOT} archive {RELEASE_0_5} packaging docs CHANGELOG.md SECURITY.md LICENSE | tar x -C {folder}",
    )
    yield [
        run(top / "packaging/build-deb", it, folder, timeout=600).stdout.strip()
        for top, it in zip((folder, ROOT), programs)
    ]
    shutil.rmtree(folder)


def is_refused(node, installed, wanted, layers):
    env = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LAYERS": str(layers), "NODE": str(node.dir)}
    return (
        "refused"
        in run("unshare", "--mount", "sh", "-ec", MACHINE, env=env | {"INSTALLED": installed, "WANTED": wanted}).stdout
    )


@pytest.mark.slow
@pytest.mark.known_issue(2254, "it was installed, and the node will never start")
@needs_root
@with_control
def test_a_package_that_cannot_read_a_stopped_nodes_data_is_refused(new_cluster, programs, packages, tmp_path, control):
    """The cluster runs 0.5 in format 8. In the control the node is running."""
    last, this, _ = programs
    lyon = new_cluster(partitions=16, binary=last, settings="[tuning]\nnewest_format = 8").form().nodes[0]
    lyon.cli("wait")
    if not control:
        lyon.stop()
        assert run(this, "serve", "--dir", lyon.dir, check=False).returncode, "this release must refuse that data"
    assert is_refused(lyon, *packages, tmp_path), "it was installed, and the node will never start"


@pytest.mark.slow
@pytest.mark.known_issue(2254, "the old package is refused: False")
@needs_root
@with_control
def test_going_back_after_the_switch_is_refused(new_cluster, programs, packages, tmp_path, control):
    """In the control the cluster is still in format 9, and going back must work."""
    settings = "[tuning]\nnewest_format = 9" if control else ""
    lyon = new_cluster(partitions=16, settings=settings).form().nodes[0]
    wait_for("the format", lambda: lyon.status()["format"] == (9 if control else 10))
    was_refused = is_refused(lyon, *reversed(packages), tmp_path)
    assert was_refused != control, f"the old package is refused: {was_refused}"


@pytest.mark.known_issue(2121, "the package is let in")
@with_control
def test_a_package_that_would_skip_a_release_is_not_installed(new_cluster, tmp_path, control):
    """The node is stopped, except in the control."""
    node = new_cluster(partitions=64).form().nodes[0]
    script = (ROOT / "packaging/debian/preinst").read_text().replace("@OLDEST@", "98").replace("@NEWEST@", "99")
    (tmp_path / "preinst").write_text(script)
    if not control:
        node.stop()
    (tmp_path / "cobble").symlink_to(COBBLE)
    env = {"PATH": f"{tmp_path}:/usr/bin:/bin", "COBBLE_DIR": str(node.dir)}
    assert run("sh", tmp_path / "preinst", "upgrade", "0.6.0", env=env, check=False).returncode == 1, (
        "the package is let in"
    )


@pytest.mark.slow
@pytest.mark.known_issue(2115, "the package lacks")
@with_control
def test_the_package_keeps_needrestart_from_restarting_a_node_out_of_turn(tmp_path, control):
    """The control looks for the unit."""
    package = run(ROOT / "packaging/build-deb", COBBLE, tmp_path).stdout.strip()
    files = [line.split()[-1] for line in run("dpkg", "--contents", package).stdout.splitlines()]
    wanted = r"\./etc/needrestart/(conf|restart)\.d/.+" if not control else r"\./usr/lib/systemd/system/cobble\.service"
    assert any(re.fullmatch(wanted, file) for file in files), f"the package lacks {wanted}"
