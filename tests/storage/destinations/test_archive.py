"""Deliveries that wait for tape, at a real XRootD server with a stand-in for `archiveinfo`."""

import hashlib
import json
import zlib
from unittest import mock

import pytest
from msgspec.structs import replace
from yarl import URL

from carousel.client import Client
from carousel.core.outputs.delivery import delivery_items
from carousel.protocol import delivery as m
from carousel.protocol.storage import CollectOutputs
from carousel.protocol.worker import OutputPart
from carousel.storage.destinations import archive
from carousel.storage.destinations.dav import Dav
from tests.support.clusters import Shell, write_files
from tests.support.expected_failures import known, need
from tests.support.exports import (
    SMALL,
    delivery_item,
    find,
    packed,
    read_back,
    standing,
    stored,
    tree,
)
from tests.support.exports import rig as rig
from tests.support.sites import eventually
from tests.support.xrootd_server import CHECKSUMS, needs_xrootd
from tests.support.xrootd_server import grid as grid

pytestmark = needs_xrootd
OWN, FILES = "{output_id}/{file}", {"a": SMALL, "b": b"b", "empty": b""}
BOTH = {"locality": "DISK_AND_TAPE"}


@pytest.fixture
def checksums():
    return True


@pytest.fixture
def url(rig, grid, checksums):
    port = grid.enter_context(grid.server(*[CHECKSUMS] * checksums))
    return grid.add_endpoint(rig.site.folder, port)


def overwrite(file, content):
    """XRootD keeps a file's checksum with the file."""
    file.unlink()
    file.write_bytes(content)


@pytest.fixture
def deliver(rig, url):
    return lambda *its, **how: rig.ask(
        lambda token: m.DeliverOutputs(token, url, "", [*its], True, **how)
    )


async def test_an_output_arrives_once_all_its_files_are_on_tape(rig, grid, deliver):
    said, its = grid.with_tape(), await delivery_item(rig, 1, FILES, OWN)
    assert (await deliver(its)).archiving == [1]
    assert (await deliver(packed(1, FILES, OWN))).archiving == [1]
    said["a"] = {"locality": "TAPE"}
    for name in "ab":  # one is evicted, and the other lost
        (grid.out / "1-id" / name).unlink()
    answer = await deliver(its)
    assert (answer.archiving, answer.arrived) == ([1], [])
    assert tree(grid.out) == {"1-id/b": b"b", "1-id/empty": b""}
    said["b"] = BOTH
    assert (await deliver(its)).arrived == [m.Arrival(1, OWN, [*map(zlib.adler32, FILES.values())])]


@pytest.mark.parametrize(
    ("answer", "cause"),
    [
        ({"locality": "LOST"}, "LOST"),
        ({"locality": "DISK", "error": "no tape pool"}, "no tape pool"),
        ({"error": "permission denied"}, "permission denied"),
        (BOTH, "other content"),
    ],
)
async def test_trouble_at_the_site_is_named(rig, grid, deliver, answer, cause):
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    overwrite(grid.out / "1-id/a", SMALL[::-1])
    said["a"] = answer
    assert cause in (await deliver(its)).refused[0].cause


@pytest.mark.parametrize("damage", [SMALL[:-1], SMALL[::-1]], ids=["cut", "changed"])
async def test_damage_is_remembered_once_the_file_is_offline(rig, grid, deliver, damage):
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    overwrite(file := grid.out / "1-id/a", damage)
    await deliver(its)
    file.unlink()
    said["a"] = {"locality": "TAPE"}
    assert "other content" in (await deliver(its)).refused[0].cause
    assert (await deliver(packed(1, {"a": SMALL}, OWN))).absent == [1]
    del said["a"]  # its owner has removed it
    assert (await deliver(its)).archiving == [1]
    assert list(file.parent.iterdir()) == [file] and file.read_bytes() == SMALL
    file.unlink()
    said["a"] = {"locality": "TAPE"}
    assert (await deliver(its)).arrived


@pytest.mark.parametrize(("checksums", "held"), [(False, True), (False, False), (True, False)])
async def test_with_no_checksums_to_compare_a_file_is_read_back(rig, grid, deliver, held):
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    said["a"], its = BOTH, its if held else packed(1, {"a": SMALL}, OWN)
    overwrite(grid.out / "1-id/a", SMALL[::-1])
    answer = await deliver(its)
    assert answer.refused if held else answer.absent
    overwrite(grid.out / "1-id/a", SMALL)
    assert (await deliver(its)).arrived


@pytest.mark.parametrize(("checksums", "hides"), [(True, True), (False, False)])
@pytest.mark.parametrize("archived", [SMALL, SMALL[::-1]], ids=["sound", "damaged"])
async def test_a_file_that_cannot_be_checked_offline_is_recalled(
    rig, grid, deliver, hides, archived
):
    said, its = grid.with_tape(recalls := []), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    overwrite(file := grid.out / "1-id/a", archived)
    said["a"] = {"locality": "TAPE"}
    if hides:
        file.unlink()
    for _ in range(2):
        assert (await deliver(its)).archiving == [1] and recalls == ["/out/1-id/a"]
    file.write_bytes(archived)
    said["a"] = BOTH
    answer = await deliver(its)
    assert answer.arrived if archived == SMALL else answer.refused


@pytest.mark.parametrize("checksums", [False])
@pytest.mark.parametrize("archived", [SMALL, SMALL[::-1]], ids=["sound", "damaged"])
async def test_no_copy_goes_for_a_site_with_no_checksums_and_no_recalls(
    rig, grid, deliver, archived
):
    """Nothing tells a sound file from a damaged one there, as the manual says."""
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    overwrite(grid.out / "1-id/a", archived)
    said["a"] = {"locality": "TAPE"}
    answer = await deliver(its, drops=True)
    assert answer.refused and not answer.arrived
    assert (await deliver(its)).arrived


@pytest.fixture
def evicted(rig, grid, deliver):
    """An output whose file has left the disk of a site with these settings."""

    async def make(**settings):
        said, its = grid.with_tape(**settings), await delivery_item(rig, 1, {"a": SMALL}, OWN)
        await deliver(its)
        (grid.out / "1-id/a").unlink()
        said["a"], make.said = {"locality": "TAPE"}, said
        return its

    return make


async def test_an_offline_file_is_recalled_to_be_read_back(rig, grid, url, evicted):
    await evicted(recalls=(recalls := []))
    rig.send(CollectOutputs([packed(1, {}).key]))
    answer = await read_back(rig, url, {1: {"a": SMALL}}, on_tape=True)
    assert (answer.found, answer.recalling, recalls) == ([False], [1], ["/out/1-id/a"])
    assert not await stored(rig, [1])
    (grid.out / "1-id/a").write_bytes(SMALL)
    evicted.said["a"] = BOTH
    assert (await read_back(rig, url, {1: {"a": SMALL}}, on_tape=True)).found == [True]
    assert await stored(rig, [1])


async def test_an_offline_file_that_the_site_will_not_recall_cannot_be_had(rig, url, evicted):
    await evicted(refusal=403)
    answer = await read_back(rig, url, {1: {"a": SMALL}}, on_tape=True)
    assert (answer.found, answer.recalling, answer.outage) == ([False], [], "")


@pytest.mark.parametrize("status", [400, 401, 403, 501])
async def test_a_site_that_refuses_to_recall_is_taken_at_its_word(evicted, deliver, status):
    assert (await deliver(await evicted(refusal=status))).arrived


async def test_no_copy_is_dropped_on_that_word_alone(evicted, deliver):
    answer = await deliver(await evicted(refusal=403), drops=True)
    assert "storage.stage" in str(answer.refused) and not (answer.arrived or answer.outage)


@pytest.mark.parametrize("status", [429, 500, 503])
async def test_a_site_that_cannot_recall_now_is_waited_for(evicted, deliver, status):
    answer = await deliver(await evicted(refusal=status))
    assert not answer.arrived and f"stage answered {status}" in answer.outage


@pytest.mark.parametrize("status", [400, 401])
async def test_a_site_that_answers_a_poll_alike_is_down_and_has_not_refused(
    evicted, deliver, status
):
    answer = await deliver(await evicted(refusal=status, progress=status))
    assert not answer.arrived and f"stage answered {status}" in answer.outage


@pytest.mark.parametrize("recalled", [SMALL, SMALL[::-1]], ids=["sound", "damaged"])
async def test_an_offline_file_is_checked_though_no_node_has_it(evicted, grid, deliver, recalled):
    sought = replace(await evicted(recalls=(recalls := [])), holders=[])
    assert (await deliver(sought)).archiving == [1] and recalls
    (grid.out / "1-id/a").write_bytes(recalled)
    evicted.said["a"] = BOTH
    assert bool((await deliver(sought)).arrived) == (recalled == SMALL)


@pytest.mark.parametrize("state", [{"state": "FAILED"}, {}], ids=["states", "no-states"])
async def test_a_recall_may_be_denied_after_it_was_accepted(evicted, deliver, state):
    its = await evicted(recalls=[], progress=state | {"error": "Permission denied"})
    assert (await deliver(its)).archiving == [1]
    assert "storage.stage" in str((await deliver(its, drops=True)).refused)
    assert (await deliver(its)).arrived


@pytest.mark.parametrize("recalled", [SMALL, SMALL[::-1]], ids=["sound", "damaged"])
async def test_a_recalled_file_is_released_once_it_has_been_checked(
    evicted, grid, deliver, monkeypatch, recalled
):
    def noting(site, url, sent):
        released.extend([(url.name, sent)] * ("release" in url.parts))
        return post(site, url, sent)

    its, released, post = await evicted(recalls=[]), [], archive.Archive._post
    monkeypatch.setattr(archive.Archive, "_post", noting)
    assert (await deliver(its)).archiving == [1] and not released
    (grid.out / "1-id/a").write_bytes(recalled)
    evicted.said["a"] = BOTH
    for _ in range(2):
        await deliver(its)
        assert released == [("1", {"paths": ["/out/1-id/a"]})]


@known("journal/bugs/on-tape-recall-stays-pinned.md")
def test_it_is_released_though_another_node_has_recalled_it(monkeypatch):
    monkeypatch.setattr(archive.Archive, "_discover", lambda _: URL("https://localhost/v1"))
    client = mock.Mock(root=URL("https://localhost/out"))
    client.request.return_value.require.return_value.body = b'{"requestId": "1"}'
    need(archive.Archive(client).recall(["a"]))
    archive.Archive(client).release(["a"])
    assert "release" in client.request.call_args.args[1].parts


async def test_a_file_whose_recall_fails_is_refused_and_asked_for_again(
    evicted, deliver, monkeypatch
):
    recalls, progress = [], {"state": "STARTED", "error": "medium error"}
    its = await evicted(recalls=recalls, progress=progress)
    for _ in range(2):
        assert (await deliver(its)).archiving == [1]
    progress["state"] = "FAILED"
    assert "medium error" in str((await deliver(its)).refused) and len(recalls) == 1
    monkeypatch.setattr(archive, "RECALL_EVERY_S", 0)
    assert (await deliver(its)).archiving == [1] and len(recalls) == 2


@pytest.mark.parametrize("state", ["FAILED", "CANCELLED"])
async def test_a_recall_may_fail_with_no_words(evicted, deliver, state):
    its = await evicted(recalls=[], progress={"state": state})
    assert (await deliver(its)).archiving == [1]
    assert state in str((await deliver(its)).refused)


async def test_no_file_is_recalled_whose_checksum_the_site_shows(rig, grid, deliver):
    said, its = grid.with_tape(recalls := []), await delivery_item(rig, 1, FILES, OWN)
    await deliver(its)
    said |= {name: {"locality": "TAPE"} for name in "ab"}
    assert (await deliver(its)).arrived and not recalls


async def test_a_file_that_the_site_has_emptied_is_written_again(rig, grid, deliver):
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, OWN)
    await deliver(its)
    overwrite(grid.out / "1-id/a", b"")
    said["a"] = {"locality": "NONE"}
    assert (await deliver(its)).archiving == [1] and tree(grid.out) == {"1-id/a": SMALL}


@pytest.mark.parametrize("offline", [False, True])
async def test_an_error_that_may_pass_is_not_the_lack_of_a_file(rig, grid, deliver, offline):
    said, sought = grid.with_tape(), packed(1, {"a": SMALL}, OWN)
    await deliver(await delivery_item(rig, 1, {"a": SMALL}, OWN))
    if offline:
        (grid.out / "1-id/a").unlink()
    said["a"] = {"error": "the name space timed out"}
    assert (await deliver(sought)).archiving == [1]
    (grid.out / "1-id/a").unlink(missing_ok=True)
    del said["a"]
    assert (await deliver(sought)).absent == [1]


async def test_an_output_is_found_under_its_datasets_former_name(rig, grid, deliver):
    said, its = grid.with_tape(), await delivery_item(rig, 1, {"a": SMALL}, "{dataset}/" + OWN)
    await deliver(replace(its, dataset="old"))
    sought = replace(its, holders=[], dataset="new", former_datasets=["old", "older"])
    assert (await deliver(sought)).archiving == [1]
    said["/out/old/1-id/a"] = BOTH
    assert [it.dataset for it in (await deliver(sought)).arrived] == ["old"]


async def test_an_offline_file_is_removed_only_once_the_site_says_so(rig, grid, url, monkeypatch):
    said, asked, remove = grid.with_tape(), [], Dav.remove
    monkeypatch.setattr(Dav, "remove", lambda it, path: asked.append(path) or remove(it, path))
    (grid.out / "1-id").mkdir()
    tombstones = [delivery_items.entry("collected", packed(1, {"a": SMALL}, OWN), [OWN])]

    def order(token):
        return m.RemoveFiles(token, url, "", m.doomed_paths(tombstones), on_tape=True)

    said["a"] = {"locality": "TAPE"}
    for _ in range(2):
        assert "still has it on tape" in (await rig.ask(order)).outage
    assert asked.count("1-id/a") == 2
    del said["a"]
    assert not (await rig.ask(order)).outage and not (grid.out / "1-id").exists()


async def test_an_api_that_has_moved_is_found_again(rig, grid, deliver):
    grid.with_tape()
    announced = grid.folder / "disk/.well-known/wlcg-tape-rest-api"
    new, its = announced.read_text(), await delivery_item(rig, 1, FILES, OWN)
    old = {"uri": grid.serve_json(lambda _: "closed"), "version": "v1"}
    announced.write_text(json.dumps({"endpoints": [old]}))
    assert (await deliver(its)).outage
    announced.write_text(new)
    assert (await deliver(its)).archiving == [1]


async def test_missing_settings_are_an_outage_and_no_lack_of_a_copy(rig, grid, deliver):
    grid.with_tape()
    await deliver(its := await delivery_item(rig, 1, FILES, OWN))
    (rig.site.folder / "cluster.toml").unlink()
    answer = await deliver(its)
    assert "cluster.toml does not exist" in answer.outage and not answer.absent


async def test_a_site_that_cannot_tell_gets_nothing(rig, grid, deliver):
    answer = await deliver(await delivery_item(rig, 1, FILES, OWN))
    assert "no Tape REST API" in answer.outage and not tree(grid.out)


@pytest.mark.timeout(300)
def test_copies_stay_through_a_restart_until_the_site_has_them_on_tape(tmp_path, grid):
    shell, raw, said = Shell(tmp_path), write_files(tmp_path / "raw", 4, 10_000), grid.with_tape()
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    url = grid.add_endpoint(shell.site.folder, grid.enter_context(grid.server(CHECKSUMS)))
    place = {"url": url, "path": "{dataset}/" + OWN, "drop": True, "until": "on_tape"}
    copy = ["cp", "{input}", "{output}/{input_name}"]

    def waiting():
        return client.campaign("copy").why.message

    with shell.cluster() as local, Client(shell.site) as client:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        shell("submit", shell.campaign("copy", copy, {"datasets": ["raw"]}, destination=place))
        eventually(lambda: "4 wait there for the site to put them on tape" in waiting())
        assert len(list(grid.out.glob("raw/*/*"))) == 4 and not standing(grid.out)
        assert (
            "{output_id}"
            in shell.run("amend", "copy", "--destination-path", "{task}", status=2).stderr
        )
        local.kill("c1")
        local.start()
        local.wait_ready()
        names = [path.name for path in grid.out.glob("raw/*/*")]
        said[names[0]] = BOTH
        eventually(lambda: client.campaign("copy").delivered == 1)
        assert sorted(client.manifest("copy")["output"].to_pylist()) == [
            "dropped",
            *["present"] * 3,
        ]
        said |= dict.fromkeys(names, BOTH)
        shell("wait", "copy")
    assert sorted(standing(grid.out).values()) == sorted(raw.values())


@pytest.mark.parametrize("recalled", [SMALL, SMALL[::-1]], ids=["sound", "damaged"])
async def test_a_look_recalls_an_offline_file_that_has_no_checksum(
    rig, grid, url, evicted, recalled
):
    its = await evicted(recalls=(recalls := []))
    answer = await find(rig, url, its, on_tape=True)
    assert (answer.found, answer.recalling, recalls) == ([False], [1], ["/out/1-id/a"])
    (grid.out / "1-id/a").write_bytes(recalled)
    evicted.said["a"] = BOTH
    assert (await find(rig, url, its, on_tape=True)).found == [recalled == SMALL]
    evicted.said["a"] = {"locality": "LOST"}
    assert (await find(rig, url, its, on_tape=True)).found == [False]


@pytest.mark.parametrize("there", [b"second", b"secone"], ids=["sound", "damaged"])
async def test_a_look_goes_by_the_sites_checksum_of_an_offline_file(rig, grid, url, deliver, there):
    said, files = grid.with_tape(recalls=(recalls := [])), {"a": SMALL, "b": b"second"}
    await deliver(await delivery_item(rig, 1, files, OWN))
    overwrite(grid.out / "1-id/b", there)
    said["b"], its = {"locality": "TAPE"}, packed(1, {"b": b"second"}, OWN)
    whole = hashlib.sha256(b"".join(files.values())).digest()
    copy = OutputPart(0, 1, 1, len(SMALL), its.files[0].sha256, ["gone", "s2"], whole)
    answer = await find(rig, url, its, on_tape=True, copies=[copy])
    assert (answer.found, answer.outage, recalls) == ([there == b"second"], "", [])
