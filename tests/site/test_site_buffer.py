"""Whole campaigns on real processes, with the site's own disk as the buffer."""

import contextlib
import hashlib
import os
import shutil
import threading

import pytest

from carousel.client import Client
from carousel.common import eventlog
from carousel.site.local import LocalCluster
from carousel.tape import online_files, permits
from tests.support.bench import needs_namespaces
from tests.support.clusters import Shell, write_files
from tests.support.expected_failures import known
from tests.support.exports import tree
from tests.support.hsm import start_on_hsm
from tests.support.sites import eventually

pytestmark = needs_namespaces
needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="three coordinators need etcd")

CAP_BYTES = 4_000_000
SUMS = ["sh", "-c", 'sleep 0.2; cat "$@" | sha256sum', "sh", "{inputs}", ">", "{input_name}"]


def sum_of(data: bytes) -> bytes:
    return f"{hashlib.sha256(data).hexdigest()}  -\n".encode()


@contextlib.contextmanager
def watched(measure):
    """Give a list of what `measure` returns, again and again, while the block runs."""
    seen, is_over = [], threading.Event()

    def watch():
        while not is_over.wait(0.01):
            with contextlib.suppress(FileNotFoundError):
                seen.append(measure())

    (thread := threading.Thread(target=watch)).start()
    try:
        yield seen
    finally:
        is_over.set()
        thread.join()


@needs_etcd
@pytest.mark.parametrize("kind", ["library", "commands"])
def test_the_promises_hold_while_the_leader_a_node_and_the_tape_service_are_killed(tmp_path, kind):
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", 90, 300_000)
    if kind == "library":
        carousel.init("--cap", f"{CAP_BYTES}B", "--site-buffer", "--slots", 4)
        carousel("library", "ingest", "raw")
        disk, prefix = tmp_path / "cluster/tape-disk", "/raw/"
    else:
        hsm = start_on_hsm(carousel, raw, "--cap", f"{CAP_BYTES}B", "--slots", 4)
        disk, prefix = hsm.folder / "online", "/"

    def online():
        return [name for name in os.listdir(disk) if name != online_files.FOLDER]

    def online_bytes():
        names = online()
        sizes = [len(raw[it]) if it in raw else (disk / it).stat().st_size for it in names]
        return sum(sizes) if online() == names else 0

    def goes_on():
        goal = client.status().campaigns[0].committed + 8
        eventually(lambda: client.status().campaigns[0].committed >= goal)

    inputs = {"files": ["*"], "shared": [f"{prefix}f000.dat"]}
    with carousel.cluster() as local, Client(carousel.site, patience_s=60) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        in_place = carousel.campaign("in-place", SUMS, inputs, in_place=True)
        with watched(online_bytes) as sizes:
            carousel("submit", in_place, carousel.campaign("copied", SUMS, inputs))
            goes_on()
            leader = next(it.name for it in client.status().coordinators if it.role == "leader")
            for names in ((leader, "s2"), ("tape",)):
                for name in names:
                    local.kill(name)
                goes_on() if "s2" in names else None
                local.start(*names)
            carousel("wait", "in-place", "copied")
        eventually(lambda: not online())
        eventually(lambda: not list(tmp_path.glob("cluster/data/s*/pins/*")))
        for name in ("in-place", "copied"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
    dark = raw.pop("f000.dat")
    expected = {name: sum_of(data + dark) for name, data in raw.items()}
    assert tree(tmp_path / "in-place") == tree(tmp_path / "copied") == expected
    assert CAP_BYTES / 3 < max(sizes) <= CAP_BYTES and not carousel.staged()
    if kind == "commands":
        assert sorted(hsm.calls("stage")) == sorted(["f000.dat", *raw])


def test_a_task_whose_input_is_evicted_does_not_commit_and_the_file_is_recalled_again(tmp_path):
    carousel, data = Shell(tmp_path), os.urandom(200_000)
    hsm = start_on_hsm(carousel, {"a": data}, "--coordinators", 1)
    script = f'[ "$0" -ef {hsm.root}/a ] || exit 9; echo >> {tmp_path}/began'
    script += f'; until [ -e {tmp_path}/go ]; do sleep 0.02; done; sha256sum < "$0"'
    command = ["sh", "-c", script, "{input}", ">", "sum"]
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        keys = {"in_place": True, "retries": 0}
        carousel("submit", carousel.campaign("all", command, {"files": ["*"]}, **keys))
        eventually((tmp_path / "began").exists)
        hsm.evict("a")
        (tmp_path / "go").touch()
        carousel("wait", "all")
        carousel("outputs", "all", "--fetch", "out", "--path", "{file}")
        eventually(lambda: not hsm.online())
    assert tree(tmp_path / "out") == {"sum": sum_of(data)}
    assert (tmp_path / "began").read_text() == "\n\n" and hsm.calls("stage") == ["a", "a"]


def test_library_check_leaves_a_disk_alone_that_is_in_use(tmp_path):
    hsm = start_on_hsm(carousel := Shell(tmp_path), {"a": b"raw"})
    carousel("library", "check", "/a")
    (folder := hsm.root / online_files.FOLDER).mkdir()
    permits.issue(f"{folder}/{carousel.site.cluster.id}.permit.", "tape")
    with pytest.raises(AssertionError, match="carousel get /a"):
        carousel("library", "check", "/a")
    assert hsm.calls("release") == ["a"]


def test_the_library_needs_no_drive_for_a_file_that_is_online(tmp_path):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 1, 100_000)
    carousel.init("--site-buffer", "--coordinators", 1, "--slots", 0)
    carousel("library", "ingest", "raw")

    def pins():
        return {path.name for path in tmp_path.glob("cluster/data/s*/pins/*.ok")}

    with LocalCluster(carousel.site, journal=tmp_path / "journal") as local:
        local.start()
        local.wait_ready()
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("all", ["cat", "{input}", ">", "x"], {"files": ["*"]}))
        eventually(pins)
        (first,) = tmp_path.glob("cluster/data/s*/pins/*.ok")
        local.kill(node := first.parts[-3])
        first.unlink()
        local.start(node)
        eventually(lambda: pins() - {first.name})
    assert [row[0] for row in eventlog.read(tmp_path / "journal", "tape-library")].count(
        "read"
    ) == 1


@known("journal/one-deleter-for-each-copy.md")
def test_a_file_with_no_checksum_gives_no_other_result_after_it_has_rotted(tmp_path):
    carousel, ((file, data),) = Shell(tmp_path), write_files(tmp_path / "raw", 1, 100).items()
    carousel.init("--archive", "raw", "--site-buffer", "--coordinators", 1)
    with carousel.cluster(), Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        for name in "before", "after":
            carousel("submit", carousel.campaign(name, SUMS, {"files": "/*"}, retries=0))
            client.wait([name])
            client.fetch(name, tmp_path / name)
            eventually(lambda: not list(tmp_path.glob("cluster/data/s*/pins/*")))
            (tmp_path / "raw" / file).write_bytes(bytes(len(data)))
    assert tree(tmp_path / "after") in ({}, tree(tmp_path / "before"))
