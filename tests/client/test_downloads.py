"""`ls` and `get` on a live cluster, whose buffer holds a tenth of the files."""

import asyncio
import errno
import random
import subprocess
import zlib
from functools import partial
from pathlib import Path
from signal import Signals
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from carousel.client import Client, downloads
from carousel.config import Site
from carousel.coordinator.downloads import ClientLink
from carousel.errors import BadInput, Conflict, Forbidden, NotFound
from carousel.net.security import Identity
from carousel.protocol.api import InventoryQuery
from carousel.protocol.commands import DOWNLOAD, ChangeCampaign
from carousel.protocol.status import CampaignQuery
from carousel.protocol.storage import Complaints
from carousel.protocol.worker import Ended, Input, Report, Resources, WorkerHello
from carousel.site import init
from carousel.site.local import CAROUSEL
from carousel.transfer.client import StorageClient
from tests.support.batch_systems import until
from tests.support.clusters import Shell

DRAW = random.Random(1)
FILES = {f"/big/{n:03d}.dat": DRAW.randbytes(DRAW.randint(60_000, 140_000)) for n in range(200)}
FILES |= {f"/nc/tas_{n}.nc": DRAW.randbytes(1_000) for n in (2000, 2001, 2002)}
FILES |= {"/nc/old [1]/a b*.nc": b"odd", "/nc/old [1]/empty": b"", "/top.txt": b"top"}


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("downloads"))
    for name, data in FILES.items():
        (path := shell.folder / f"raw{name}").parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    shell.init("--archive", "raw", "--coordinators", 3, "--slots", 1, "--cap", "2MB")
    timers = replace(shell.site.cluster.timers, worker_grace_s=3)
    init.save(shell.site.folder, replace(shell.site.cluster, timers=timers))
    with shell.cluster() as shell.local, Client(shell.site) as shell.operator:
        shell("inventory", "scan", "raw")
        shell("group", "set", "climate", "--outputs", "1B")
        shell("token", "create", "ann", "--role", "owner", "--group", "climate", "--to", "ann")
        with Client(shell.folder / "ann") as shell.ann:
            yield shell


def tree(folder: Path) -> dict[str, bytes]:
    paths = (it for it in folder.rglob("*") if it.is_file() and it.name != downloads.CHECKSUMS)
    return {f"/{path.relative_to(folder)}": path.read_bytes() for path in paths}


def under(start: str) -> dict[str, bytes]:
    return {name: data for name, data in FILES.items() if name.startswith(start)}


def latest(carousel):
    return carousel.operator.status(CampaignQuery(sort="newest", limit=1)).campaigns[0]


def start_held_back(carousel, folder, pattern="/big/"):
    """Start a `get`, and return it and its request while no drive may read for it."""
    carousel("limit", "--drives", 0)
    words = [*CAROUSEL, "get", pattern, "--to", folder, "-c", "ann"]
    process = subprocess.Popen(words, cwd=carousel.folder, stderr=subprocess.PIPE, text=True)
    unfinished = CampaignQuery(state="unfinished")
    until(lambda: carousel.operator.campaigns(unfinished))
    return process, carousel.operator.campaigns(unfinished)[0].name


def test_ls_shows_folders_with_totals_and_files_with_their_places(carousel):
    listed = {it["name"]: (it["files"], it["size"]) for it in carousel.json("ls", "-c", "ann")}
    big_bytes = sum(map(len, under("/big").values()))
    assert listed == {"/big/": (200, big_bytes), "/nc/": (5, 3_003), "/top.txt": (1, 3)}
    for path in ("/nc", "/nc/"):
        assert [it.name for it in carousel.ann.ls(path)] == ["/nc/old [1]/", *under("/nc/tas")]
    assert [it.name for it in carousel.ann.ls("/nc/old [1]")] == list(under("/nc/old"))
    assert [it.name for it in carousel.ann.ls("/nc/*1.nc")] == ["/nc/tas_2001.nc"]
    assert "2 on tape" in carousel("ls", "/nc")
    assert "Its names look like '/" in carousel("ls", "raw", status=2)


def test_a_person_gets_files_with_their_own_token_for_their_group(carousel, tmp_path):
    said = carousel(
        "get", "/nc/tas_200[01]*", "/nc/old [1]", "/top.txt", "--to", tmp_path, "-c", "ann"
    )
    assert "5 of 5 files" in said
    assert tree(tmp_path) == under("/top") | under("/nc/old") | under("/nc/tas_2000") | under(
        "/nc/tas_2001"
    )
    request = latest(carousel)
    assert (request.owner, request.group, request.ending) == ("ann", "climate", "complete")
    assert (request.committed, request.outputs_lost, request.outputs_degraded) == (5, 0, 0)
    assert carousel.ann.manifest(request.name).num_rows == 5
    assert carousel.operator.audit().problems == []


def test_a_second_run_recalls_only_what_is_missing_and_replaces_nothing_unasked(carousel, tmp_path):
    get = partial(carousel.ann.get, "/nc/tas*", tmp_path)
    get()
    assert (again := get()).already_there == 3 and not again.requests
    (tmp_path / "nc/tas_2000.nc").unlink()
    assert get().already_there == 2 and latest(carousel).tasks == 1
    (tmp_path / "nc/tas_2001.nc").write_bytes(own := b"x" * 1_000)
    with pytest.raises(Conflict, match="exists with other content"):
        get()
    (tmp_path / downloads.CHECKSUMS).unlink()  # so only a recall can tell
    assert (get().failed, (tmp_path / "nc/tas_2001.nc").read_bytes()) == (1, own)
    assert get(overwrite=True).failed == 0 and tree(tmp_path) == under("/nc/tas")


def test_ten_buffers_of_files_come_once_each_through_a_failover(carousel, tmp_path):
    killed = []

    def watch(so_far):
        if so_far.done > 20 and not killed:
            killed.append(so_far.done)
            carousel.local.kill(leader)

    leader = next(m.name for m in carousel.operator.status().coordinators if m.role == "leader")
    result = carousel.ann.get("/big", tmp_path, watch=watch)
    carousel.local.start(leader)
    assert killed[0] < 200 and len(result.requests) == 1 and tree(tmp_path) == under("/big")
    until(lambda: not carousel.staged())


def test_a_killed_get_leaves_no_claim_and_the_next_goes_on(carousel, tmp_path):
    process, request = start_held_back(carousel, tmp_path, "/big/00*")
    process.kill()
    process.communicate()
    carousel("limit", "--lift")
    until(lambda: carousel.operator.campaign(request).state == "cancelled")
    until(lambda: not carousel.staged())
    carousel.ann.get("/big/00*", tmp_path)
    assert tree(tmp_path) == under("/big/00")


@pytest.mark.parametrize("signal", [Signals.SIGINT, Signals.SIGTERM])
def test_an_interrupted_get_cancels_its_request_itself(carousel, tmp_path, signal):
    process, request = start_held_back(carousel, tmp_path)
    process.send_signal(signal)
    assert "Traceback" not in process.communicate()[1] and process.returncode
    assert carousel.operator.campaign(request).state == "cancelled"
    carousel("limit", "--lift")
    assert list(tmp_path.iterdir()) == []


def test_a_get_that_was_stopped_for_too_long_asks_again(carousel, tmp_path):
    process, request = start_held_back(carousel, tmp_path, "/big/01*")
    process.send_signal(Signals.SIGSTOP)
    until(lambda: carousel.operator.campaign(request).state == "cancelled")
    carousel("limit", "--lift")
    process.send_signal(Signals.SIGCONT)
    process.communicate()
    assert process.returncode == 0 and tree(tmp_path) == under("/big/01")


def test_an_operators_cancel_ends_it_and_nothing_can_make_it_run_a_command(carousel, tmp_path):
    process, request = start_held_back(carousel, tmp_path)
    step = {"name": "step", "command": ["cat", "{input}"], "inputs": {"outputs_of": request}}
    with pytest.raises(BadInput, match="has no outputs"):
        carousel.ann.submit(step)
    assert "has no outputs" in carousel("amend", request, "--", "cat", "{input}", status=2)
    carousel.operator.command(ChangeCampaign(campaign=request, verb="cancel"))
    assert "operator has cancelled the request" in process.communicate()[1]
    carousel("limit", "--lift")


def test_a_full_disk_ends_it_with_the_files_name(carousel, tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(downloads, "move_to_free_name", refuse)
    with pytest.raises(OSError, match=r"No space.*top\.txt"):
        carousel.ann.get("/top.txt", tmp_path)
    assert latest(carousel).state == "cancelled" and tree(tmp_path) == {}


def test_a_reader_and_the_viewer_may_list_but_not_get(carousel, tmp_path):
    carousel("token", "create", "bob", "--role", "reader", "--to", "bob")
    carousel("bundle", "viewer", "--to", "viewer")
    for folder in ("bob", "viewer"):
        assert "/top.txt" in carousel("ls", "-c", folder)
        carousel("get", "/top.txt", "--to", tmp_path, "-c", folder, status=5)

    async def read_a_staged_file(folder, size):
        async with StorageClient(Site(carousel.folder / folder), "personal") as storage:
            await storage.fetch(Input(0, 0, "s1", size))

    for size in (1, 2**20):
        with pytest.raises(Forbidden):
            asyncio.run(read_a_staged_file("bob", size))
        with pytest.raises(NotFound):
            asyncio.run(read_a_staged_file("ann", size))


def test_a_file_that_cannot_be_read_is_named_and_stops_no_other(carousel, tmp_path):
    (lost := carousel.folder / "raw/big/199.dat").unlink()
    said = carousel("get", "/big/19*", "--to", tmp_path, "-c", "ann", status=7)
    lost.write_bytes(FILES["/big/199.dat"])
    assert "/big/199.dat could not be recalled" in said and len(tree(tmp_path)) == 9
    assert latest(carousel).state == "cancelled"


def test_each_file_that_cannot_be_read_has_its_own_cause(carousel, tmp_path):
    names = "/big/188.dat", "/big/189.dat"
    for name in names:
        (carousel.folder / f"raw{name}").unlink()
    problems = carousel.ann.get("/big/18*", tmp_path).problems
    for name in names:
        (carousel.folder / f"raw{name}").write_bytes(FILES[name])
    for name, problem in zip(names, sorted(problems), strict=True):
        assert problem.startswith(f"{name} could not be recalled: {name} cannot be read")


@pytest.fixture
def small(tmp_path):
    """A cluster of its own, whose one file has no checksum."""
    shell = Shell(tmp_path)
    (tmp_path / "raw").mkdir()
    (tmp_path / "raw/a").write_text("old")
    shell.init("--archive", "raw", "--coordinators", 1, "--slots", 1)
    with shell.cluster() as shell.local, Client(shell.site) as shell.operator:
        shell("inventory", "scan", "raw")
        yield shell


def test_a_correction_raises_no_alarm_for_a_get_and_the_next_get_follows_it(small, tmp_path):
    small("get", "/a", "--to", "got")
    (tmp_path / "raw/a").write_text("new")
    (tmp_path / "new.csv").write_text(f"file,size,adler32\n/a,3,{zlib.adler32(b'new'):08x}\n")
    assert "old content" not in small("inventory", "correct", "new.csv", "--yes")
    assert not latest(small).outdated and not small.operator.status().alarms
    small("get", "/a", "--to", "got", "--overwrite")
    assert (tmp_path / "got/a").read_text() == "new"


def test_a_correction_with_no_checksum_shows_a_rewrite_at_the_same_size(small, tmp_path):
    small("get", "/a", "--to", "got")
    (tmp_path / "raw/a").write_text("new")
    (tmp_path / "same.csv").write_text("file,size\n/a,3\n")
    assert "add --rewritten" in small("inventory", "correct", "same.csv", "--yes", status=2)
    small("inventory", "correct", "same.csv", "--yes", "--rewritten")
    small("get", "/a", "--to", "got", "--overwrite")
    assert (tmp_path / "got/a").read_text() == "new"


def test_a_correction_names_the_rows_that_it_takes_for_unchanged(small, tmp_path):
    (tmp_path / "two.csv").write_text("file,size\n/a,3\n/b,1\n")
    said = small("inventory", "correct", "two.csv", "--yes")
    assert "1 file with an unchanged entry, such as '/a'" in said


def test_a_search_for_all_members_says_that_there_is_no_index(small):
    with pytest.raises(NotFound, match="no member of an indexed bundle"):
        small.operator.inventory(InventoryQuery(by="entry", members=True))


def test_a_file_that_a_scan_found_changed_is_named_until_it_is_corrected(small, tmp_path):
    small("get", "/a", "--to", "got")
    for text in "n", "new":
        (tmp_path / "raw/a").write_text(text)
        assert "1 known file, such as /a" in small("inventory", "scan", "raw")
    small("inventory", "correct", "cluster/differing.parquet", "--yes")
    assert "known file" not in small("inventory", "scan", "raw")
    small("get", "/a", "--to", "got", "--overwrite")
    assert (tmp_path / "got/a").read_text() == "new"


def test_a_get_names_the_retired_files_that_it_leaves_out(small, tmp_path):
    (tmp_path / "raw/b").write_text("b")
    small("inventory", "scan", "raw")
    small("inventory", "retire", "/a", "--yes")
    assert "leaves out 1 retired file, such as /a" in small("get", "/", "--to", "got")
    assert "/a could not be recalled: it is retired" in small("get", "/a", "--to", "got", status=7)


def test_a_get_names_every_file_that_failed(small, tmp_path):
    for number in range(25):
        (tmp_path / f"raw/f{number}").write_text("f")
    small("inventory", "scan", "raw")
    for path in tmp_path.glob("raw/f*"):
        path.unlink()
    assert len(small.operator.get("/f*", tmp_path / "got").problems) == 25


def test_a_get_asks_again_if_a_restore_forgets_its_request(small, tmp_path):
    small("backup", "backup.tar")
    small("limit", "--drives", 0)  # which the restore forgets too
    process = subprocess.Popen([*CAROUSEL, "get", "/a", "--to", "got"], cwd=tmp_path)
    until(lambda: any(it.name.startswith("external:") for it in small.operator.status().pools))
    process.send_signal(Signals.SIGSTOP)
    try:
        small.local.stop("c1")
        small("restore", "backup.tar", "--name", "c1", "--yes")
        small.local.start("c1")
        small.local.wait_ready()
    finally:
        process.send_signal(Signals.SIGCONT)
    assert process.wait() == 0 and (tmp_path / "got/a").read_text() == "old"


async def test_the_expected_wait_follows_a_client_that_is_slower_than_the_forecast(tmp_path):
    download = downloads.Download(Mock(), tmp_path)
    result = download._result
    result.bytes, result.request = 1_000, Mock(forecast_at=130)
    assert download._left_s(100) == 30
    result.done, result.done_bytes = 1, 100
    assert download._left_s(110) == 20
    result.done, result.done_bytes = 2, 200
    assert download._left_s(120) == 80


@pytest.mark.parametrize("name", ["../../x", "/a/../../x", "//x", "a/./\n", "..", "/"])
def test_no_name_leads_out_of_the_folder(tmp_path, name):
    assert Path(downloads.local_path(tmp_path, name)).resolve().is_relative_to(tmp_path)


def test_a_persons_link_works_only_for_their_own_download():
    class Catalog:
        campaign_ids = ("mine", "theirs", "reco")

        def campaign(self, name):
            spec = type("Spec", (), {"command": ["cat"] if name == "reco" else [DOWNLOAD]})
            return type(name, (), {"id": self.campaign_ids.index(name), "spec": spec})

        def owner_of(self, campaign):
            return "bob" if campaign.__name__ == "theirs" else "ann"

    def hello(pool):
        return WorkerHello("w", "host", pool, 1, Resources(), [])

    link = ClientLink(Catalog(), lambda: Identity("owner", "ann"))
    for pool in ("default", "mine", "external:reco", "external:theirs", "external:none"):
        with pytest.raises(Forbidden):
            link.screen([hello(pool)])
    (passed,) = link.screen([hello("external:mine"), Complaints(["s1"])])
    assert (passed.worker, passed.host) == ("mine:w", "mine@host")
    assert link.screen([Report(ended=[Ended(1, 0, 0, 1, 0, "returned")])])
    with pytest.raises(Forbidden):
        link.screen([Report(ended=[Ended(1, 2, 0, 1, 0, "failed")])])
