"""Delivery to a real XRootD server, over WebDAV and over its own protocol."""

import asyncio
import contextlib
import dataclasses
import threading
import zlib

import pytest

from carousel.client import Client
from carousel.config import Endpoint
from carousel.errors import BadInput, Unavailable
from carousel.net.ports import free_port
from carousel.protocol import delivery as m
from carousel.protocol import destination
from carousel.storage.destinations import grid_server
from carousel.storage.destinations.dav import Dav
from carousel.storage.destinations.endpoints import Endpoints
from carousel.storage.destinations.place import Draft
from carousel.storage.destinations.xrootd import Xrootd
from tests.support.clusters import Shell, write_files
from tests.support.expected_failures import known, need
from tests.support.export_races import write_of
from tests.support.exports import (
    LARGE,
    SMALL,
    arrived,
    deliver,
    delivery_item,
    find,
    packed,
    standing,
    tree,
)
from tests.support.exports import rig as rig
from tests.support.s3_servers import Valve
from tests.support.sites import until
from tests.support.storage import spoil_output
from tests.support.xrootd_server import CHECKSUMS, needs_xrootd
from tests.support.xrootd_server import grid as grid

pytestmark = needs_xrootd
both = pytest.mark.parametrize("grid", ["davs", "roots"], indirect=True)
SERVERS = {"davs": Dav, "roots": Xrootd}
OWN = "{output_id}/{file}"
FILES = {"small": SMALL, "large": LARGE, "empty.meta4": b"", "a b/x y#1%41é+&.dat": b"odd"}


def serve(grid, rig, *lines, credential="token"):
    port = grid.enter_context(grid.server(*lines))
    return grid.add_endpoint(rig.site.folder, port, credential, "one_namespace = true")


def under(folder, files):
    return {f"{folder}/{name}": data for name, data in files.items()}


@pytest.mark.parametrize("kind", ["checksums", "no checksums", "redirector"])
@both
async def test_files_arrive_once_with_their_adler32(rig, grid, kind):
    lines = [CHECKSUMS] * (kind != "no checksums")
    if kind == "redirector":
        port = grid.enter_context(grid.server(*lines, "ofs.trace open"))
        lines += [f"xrootd.redirect localhost:{port} /out", "http.desthttps yes"]
    url, its = serve(grid, rig, *lines), await delivery_item(rig, 1, FILES, OWN)
    answer = await deliver(rig, f"{url}/a/b", its)
    assert not answer.outage
    assert answer.arrived[0].adler32s == list(map(zlib.adler32, FILES.values()))
    assert tree(grid.out) == under("a/b/1-id", FILES)
    assert kind != "redirector" or ".part" in (grid.folder / f"{port}.log").read_text()
    first = (grid.out / "a/b/1-id/large").stat()
    again = await deliver(rig, f"{url}/a/b".replace("davs", "https"), its)
    assert again.arrived == answer.arrived
    assert (grid.out / "a/b/1-id/large").stat().st_mtime_ns == first.st_mtime_ns


@pytest.mark.parametrize("name", ["taken", "taken?x", "taken/under", "folder", "takené", "n" * 300])
@both
async def test_nothing_that_is_there_is_touched(rig, grid, name):
    if (grid.scheme, name) == ("roots", "takené"):
        name = "taken?é"  # only WebDAV's MOVE loses the last character
    (grid.out / "1-id/folder").mkdir(parents=True)
    for path in (before := {"1-id/taken": b"theirs", "1-id/folder/file": b"theirs"}):
        (grid.out / path).write_bytes(b"theirs")
    url = serve(grid, rig, CHECKSUMS)
    sound = await delivery_item(rig, 2, {"a": SMALL}, OWN)
    answer = await deliver(rig, url, await delivery_item(rig, 1, {name: b"ours"}, OWN), sound)
    assert ([it.attempt for it in answer.refused], arrived(answer)) == ([1], [2])
    assert tree(grid.out) == before | {"2-id/a": SMALL}


@pytest.mark.parametrize("folder", ["", "1-id.2-id/"], ids=["plain", "with the output's id"])
@both
async def test_a_late_move_replaces_nothing(rig, grid, monkeypatch, folder):
    server, held, go = SERVERS[grid.scheme], threading.Event(), threading.Event()

    def late(self, old, new, *how, move=server.move):
        if new.endswith("/a") and not held.is_set():
            held.set()
            go.wait(30)
        return move(self, old, new, *how)

    monkeypatch.setattr(server, "move", late)
    monkeypatch.setattr("carousel.storage.destinations.grid.LOCK_PAUSES_S", [0])
    url, plain = serve(grid, rig, CHECKSUMS), folder + "{campaign}/{task}/{file}"
    first = asyncio.create_task(
        deliver(rig, url, await delivery_item(rig, 1, {"a": b"late"}, plain))
    )
    await until(held.is_set)
    assert arrived(await deliver(rig, url, await delivery_item(rig, 2, {"a": b"good"}, plain))) == [
        2
    ]
    go.set()
    assert not arrived(await first)
    assert tree(grid.out) == {f"{folder}reco/task/a": b"good"} and not list(grid.out.rglob(".*"))


@pytest.mark.parametrize("role", ["manager", "server"])
@pytest.mark.parametrize("grid", ["roots"], indirect=True)
def test_an_xrootd_server_says_whether_it_is_a_redirector(grid, role):
    port = grid.enter_context(
        grid.server(f"all.role {role}", f"all.manager localhost:{free_port()}")
    )
    endpoint = Endpoint(url=grid.url(port), token_file="token", authorities="authorities")
    with contextlib.closing(Xrootd(endpoint, grid.folder)) as server:
        assert server.is_redirector("") == (role == "manager")


@pytest.mark.parametrize("calls", ["all", "/out"])
@pytest.mark.parametrize("grid", ["roots"], indirect=True)
async def test_a_redirect_takes_the_token_only_to_its_hosts(rig, grid, calls):
    """Here 127.0.0.1 stands for another host than localhost."""
    other = grid.enter_context(grid.server(CHECKSUMS))
    valve = grid.enter_context(contextlib.closing(Valve(other, 0)))
    valve.opened.set()
    lines = CHECKSUMS, f"xrootd.redirect 127.0.0.1:{valve.port} {calls}"
    its = await delivery_item(rig, 1, FILES, OWN)
    assert "token_hosts" in (await deliver(rig, serve(grid, rig, *lines), its)).outage
    assert not valve.stuck.is_set()
    port, more = grid.enter_context(grid.server(*lines)), 'token_hosts = ["127.*"]'
    url = grid.add_endpoint(rig.site.folder, port, "token", "one_namespace = true", more)
    answer = await deliver(rig, url, its)
    assert (answer.outage, arrived(answer)) == ("", [1])


async def test_a_redirector_gets_no_manifests_and_no_plain_paths(rig, grid):
    redirect = f"xrootd.redirect localhost:{grid.enter_context(grid.server())} stat"
    port = grid.enter_context(grid.server(redirect, "http.desthttps yes"))
    url = grid.add_endpoint(rig.site.folder, port)
    assert "manifests cannot be at a redirector" in (await deliver(rig, url)).outage
    read = await rig.ask(lambda token: m.ReadManifests(token, url, "", "r/1", 0))
    assert "one_namespace" in read.outage
    its = await delivery_item(rig, 1, {"a": SMALL}, "{campaign}/{task}/{file}")
    answer = await rig.ask(lambda token: m.DeliverOutputs(token, url, "", [its]))
    assert "a plain path cannot be at a redirector" in answer.outage


@pytest.mark.parametrize("grid", ["roots"], indirect=True)
async def test_one_login_serves_all_files_until_the_token_changes(rig, grid):
    port = grid.enter_context(grid.server(CHECKSUMS))
    url = grid.add_endpoint(rig.site.folder, port)
    for n in (1, 2):
        assert arrived(await deliver(rig, url, await delivery_item(rig, n, FILES, OWN))) == [n]
        assert grid.logins(port) == n
        grid.renew_token()


@pytest.mark.parametrize("grid", ["davs"], indirect=True)
async def test_a_connection_is_not_used_again_after_a_refusal(rig, grid, monkeypatch):
    """XRootD then closes it unannounced, and its end may still be on the way."""
    monkeypatch.setattr("carousel.storage.destinations.dav_client._has_ended", lambda _: False)
    its = await delivery_item(rig, 1, {"a": SMALL}, OWN)
    assert arrived(await deliver(rig, serve(grid, rig, CHECKSUMS), its)) == [1]


@both
async def test_a_cut_off_upload_is_never_at_its_path(rig, grid, monkeypatch):
    monkeypatch.setattr("carousel.storage.destinations.TIDY_EVERY_S", 0.05)
    its = await delivery_item(rig, 1, {"large": LARGE}, OWN)
    with contextlib.ExitStack() as serving:
        port = serving.enter_context(grid.server(CHECKSUMS))
        valve = grid.enter_context(contextlib.closing(Valve(port, len(LARGE) // 2)))
        url = grid.add_endpoint(rig.site.folder, valve.port)
        delivery = asyncio.create_task(deliver(rig, url, its))
        await until(lambda: valve.stuck.is_set() or delivery.done())
        assert not delivery.done(), delivery.result()
    valve.opened.set()
    assert (await delivery).outage
    assert [path.suffix for path in (grid.out / "1-id").iterdir()] == [".part"]
    with grid.server(CHECKSUMS, port=port):
        assert arrived(await deliver(rig, url, its)) == [1]
    assert tree(grid.out) == {"1-id/large": LARGE}


@pytest.mark.parametrize("lines", [[CHECKSUMS], []], ids=["by checksum", "by reading"])
@both
async def test_bytes_that_change_on_the_way_are_not_delivered(rig, grid, monkeypatch, lines):
    class Changed(grid_server.Body):
        def __init__(self, size, pieces):
            super().__init__(size, lambda: (it.replace(SMALL, SMALL[::-1]) for it in pieces()))

    url = serve(grid, rig, *lines)
    monkeypatch.setattr("carousel.storage.destinations.grid.Body", Changed)
    answer = await deliver(rig, url, await delivery_item(rig, 1, {"a": SMALL}, OWN))
    assert "did not read back" in answer.outage and not tree(grid.out)


@both
async def test_a_bad_copy_on_the_node_is_not_the_sites_fault(rig, grid):
    its = await delivery_item(rig, 1, {"large": LARGE}, OWN)
    spoil_output(rig.site, "s1", 1)
    answer = await deliver(rig, serve(grid, rig, CHECKSUMS), its)
    assert (answer.absent, answer.outage, tree(grid.out)) == ([1], "", {})


@pytest.mark.parametrize("credential", ["token", "proxy"])
@both
async def test_credentials_are_read_again_once_renewed(rig, grid, credential):
    renew, its = (
        getattr(grid, f"renew_{credential}"),
        await delivery_item(rig, 1, {"a": SMALL}, OWN),
    )
    renew(-10)
    url = serve(grid, rig, CHECKSUMS, credential=credential)
    assert "renew it" in (await deliver(rig, url, its)).outage
    renew()
    assert arrived(await deliver(rig, url, its)) == [1]


@both
async def test_a_token_that_may_not_write_is_named_but_not_shown(rig, grid):
    grid.renew_token(scope="storage.read:/")
    answer = await deliver(rig, serve(grid, rig), await delivery_item(rig, 1, {"a": SMALL}, OWN))
    assert "credentials" in answer.outage
    assert (grid.folder / "token").read_text()[-30:-1] not in answer.outage


@both
async def test_a_node_goes_only_where_its_own_file_says(rig, grid):
    answer = await deliver(
        rig, serve(grid, rig) + "side", await delivery_item(rig, 1, {"a": SMALL}, OWN)
    )
    assert "under no [[endpoint]]" in answer.outage


@both
async def test_an_output_that_no_node_has_is_looked_for(rig, grid):
    url = serve(grid, rig)
    await deliver(rig, url, await delivery_item(rig, 1, {"a": SMALL}, OWN))
    answer = await deliver(rig, url, *(packed(n, {"a": SMALL}, OWN) for n in (1, 2)))
    assert (arrived(answer), answer.absent) == ([1], [2])


@both
async def test_manifests_are_read_back_in_order(rig, grid):
    url = serve(grid, rig, CHECKSUMS)
    entries = [m.Entry("superseded", f"{n}-id", "reco", "t", n, n, 1) for n in range(3)]
    for n, entry in enumerate(entries, 1):
        await rig.ask(lambda token, n=n, it=entry: m.WriteManifest(token, url, "", "r/1", n, [it]))
    answer = await rig.ask(lambda token: m.ReadManifests(token, url, "", "r/1", 1))
    assert (answer.entries, answer.through) == (entries[1:], 3)
    answer = await rig.ask(lambda token: m.ReadManifests(token, url, "", "r/2", 0))
    assert (answer.outage, answer.through) == ("", 0)


@pytest.mark.parametrize(
    ("url", "cause"),
    [
        ("davs://se/out/../raw", "must look like"),
        ("davs://se/out/%2e%2e/raw", "must look like"),
        ("root://se/out", "must look like"),
        ("root://se//out/../raw", "must look like"),
        ("davs:///out", "must look like"),
        ("https://me:hush@se/out", "secret"),
        ("davs://se/out?authz=hush", "secret"),
    ],
)
def test_a_url_cannot_lead_out_of_its_endpoint_or_hold_a_secret(url, cause):
    with pytest.raises(BadInput, match=cause) as refusal:
        destination.check_url(url)
    assert "hush" not in str(refusal.value)


@pytest.mark.timeout(300)
@both
def test_a_campaign_is_delivered_redone_collected_and_restored(tmp_path, grid):
    shell, raw = Shell(tmp_path), write_files(tmp_path / "raw", 6, 100_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    port = grid.enter_context(grid.server(CHECKSUMS))
    place = {"url": f"{grid.url(port)}/reco", "path": OWN, "drop": True}
    copy = ["cp", "{input}", "{output}/{input_name}"]
    campaign = shell.campaign("copy", copy, {"datasets": ["raw"]}, destination=place)
    with shell.cluster() as local, Client(shell.site) as client:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        assert "under no [[endpoint]]" in shell.run("submit", campaign, status=2).stderr
        grid.add_endpoint(shell.site.folder, port)
        shell("submit", campaign)
        shell("wait", "copy")
        assert sorted(standing(grid.out / "reco").values()) == sorted(raw.values())
        shell("backup", "catalog.tar")
        redo = [
            "redo",
            "copy",
            "--name",
            "fix",
            "--task",
            0,
            "--yes",
            "--",
            "echo",
            "good",
            ">",
            "a",
        ]
        shell(*redo)
        shell("wait", "copy")
        shell("collect", "copy", "--yes")
        shell("wait", "copy")
        assert tree(grid.out / "reco") == standing(grid.out / "reco")
        assert len(list((grid.out / "reco").glob("[0-9]*"))) == len(raw)
        local.stop("c1")
        shell("restore", "catalog.tar", "--yes")
        local.start()
        local.wait_ready()
        shell("wait", "copy", status=3)
        shell("accept", "copy", "--yes")
        shell("wait", "copy", status=7)
        row = client.campaign("copy")
        assert (row.delivered, row.outputs_lost) == (len(raw) - 1, 1)
        shell(*redo)
        shell("wait", "copy")
    assert list(standing(grid.out / "reco").values()).count(b"good\n") == 1


@pytest.mark.parametrize("second", ["s2", "s1"], ids=["the other holder", "after a restart"])
@both
async def test_a_late_move_at_a_redirector_leaves_the_delivered_file_alone(
    rig, grid, monkeypatch, second
):
    server, notes, inodes = SERVERS[grid.scheme], [], []

    def add(node):
        facts = {"draft": Draft("1-id/a", 1, node), "holders": ["s1", "s2"], "note": notes.append}
        return place.add(dataclasses.replace(write_of(SMALL), **facts))

    def late(self, old, new, *more, move=server.move):
        if new.endswith("/a") and len(notes) == 1:
            if second == "s1":
                place.discard(notes[0])
            assert add(second)
            inodes.append((grid.out / "1-id/a").stat().st_ino)
        return move(self, old, new, *more)

    monkeypatch.setattr(server, "move", late)
    monkeypatch.setattr(server, "is_redirector", lambda *_: True)
    url = grid.add_endpoint(rig.site.folder, grid.enter_context(grid.server()))
    with contextlib.closing(Endpoints(rig.site.folder, "s1")) as endpoints:
        place = await asyncio.to_thread(endpoints.open, url)
        await asyncio.to_thread(place.probe)
        with contextlib.suppress(Unavailable):
            await asyncio.to_thread(add, "s1")
    assert inodes == [(grid.out / "1-id/a").stat().st_ino] and tree(grid.out) == {"1-id/a": SMALL}


@both
async def test_a_look_counts_only_whole_files(rig, grid):
    url, its = serve(grid, rig), [await delivery_item(rig, n, {"a": SMALL}, OWN) for n in (1, 2, 3)]
    await deliver(rig, url, *its)
    (grid.out / "1-id/a").unlink()
    (grid.out / "2-id/a").write_bytes(b"")
    assert (await find(rig, url, *its)).found == [False, False, True]


@known("journal/bugs/full-destination-cannot-be-collected.md")
async def test_tombstones_find_room_at_a_full_site(rig, grid, monkeypatch):
    def put(self, path, body, then=Dav.put):
        if used_bytes() + body.size > quota_bytes:
            raise Unavailable("507 Insufficient Storage")
        then(self, path, body)

    def used_bytes():
        return sum(it.stat().st_size for it in grid.out.rglob("*") if it.is_file())

    url, tombstones = serve(grid, rig), [m.Entry("collected", "1-id", "reco", "task", 1, 1, 1)]
    need(arrived(await deliver(rig, url, await delivery_item(rig, 1, {"a": SMALL}, OWN))))
    quota_bytes = used_bytes()
    monkeypatch.setattr(Dav, "put", put)
    assert not (await rig.ask(lambda n: m.WriteManifest(n, url, "", "r/1", 1, tombstones))).outage


@both
async def test_a_site_that_takes_no_write_still_shows_its_files(rig, grid, monkeypatch):
    def put(*_: object) -> None:
        raise Unavailable("no space left")

    url, its = serve(grid, rig), packed(1, {"a": SMALL})
    (grid.out / "a").write_bytes(SMALL)
    for server in SERVERS.values():
        monkeypatch.setattr(server, "put", put)
    assert (await find(rig, url, its)).found == [True]
    assert "no space" in (await find(rig, url, packed(2, {"b": SMALL}))).outage


@pytest.mark.parametrize(
    "grid",
    ["roots", pytest.param("davs", marks=known("journal/bugs/space-in-name-at-redirector.md"))],
    indirect=True,
)
async def test_a_name_with_a_space_arrives_though_a_manager_remembers_its_absence(
    rig, grid, monkeypatch
):
    """The manager is played: it hears of no move to such a name, and only a refresh tells it."""
    server, missed = SERVERS[grid.scheme], set()

    def is_folder(self, path, ask=server.is_folder):
        if (found := None if path in missed else ask(self, path)) is None and " " in path:
            missed.add(path)
        return found

    def facts(self, path, checksum, ask=server.facts):
        return None if path in missed else ask(self, path, checksum)

    def call(self, verb, *paths, ask=Xrootd._call, **more):
        result = ask(self, verb, *paths, **more)
        if verb == "refresh":
            missed.discard(*paths)
        return result

    monkeypatch.setattr(server, "is_folder", is_folder)
    monkeypatch.setattr(server, "facts", facts)
    monkeypatch.setattr(Xrootd, "_call", call)
    answer = await deliver(rig, serve(grid, rig), await delivery_item(rig, 1, {"a b": SMALL}, OWN))
    need(tree(grid.out) == {"1-id/a b": SMALL})
    assert arrived(answer) == [1]


@pytest.mark.parametrize("grid", ["roots"], indirect=True)
def test_a_manager_that_has_yet_to_hear_of_a_move_is_told_to_look(grid, monkeypatch):
    def call(_, verb, *paths):
        verbs.append(verb)
        return {"is_redirector": True}.get(verb)

    verbs = []
    monkeypatch.setattr(Xrootd, "_call", call)
    with contextlib.closing(Xrootd(Endpoint(url=grid.url(1)), grid.folder)) as server:
        assert server.is_redirector("") and server.move("draft", "a")
    assert verbs[1:] == ["mv", "stat", "refresh"]


@pytest.mark.parametrize("grid", ["roots"], indirect=True)
async def test_a_server_that_shows_such_a_name_is_asked_for_no_refresh(rig, grid, monkeypatch):
    """A manager may take 5 s for each."""

    def call(self, verb, *paths, ask=Xrootd._call, **more):
        verbs.add(verb)
        return ask(self, verb, *paths, **more)

    verbs = set()
    monkeypatch.setattr(Xrootd, "_call", call)
    answer = await deliver(rig, serve(grid, rig), await delivery_item(rig, 1, {"a b": SMALL}, OWN))
    assert arrived(answer) == [1] and "refresh" not in verbs
