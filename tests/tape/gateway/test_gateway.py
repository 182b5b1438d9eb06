import asyncio
import contextlib
import shutil
import signal
import sys
import time

import msgspec
import pytest
from aiohttp import web
from OpenSSL import crypto

from carousel.common import eventlog
from carousel.config import LibraryConfig, RestConfig, Site
from carousel.errors import BadInput, Forbidden
from carousel.net.ports import free_port
from carousel.protocol.tape import Read, Recall, TakeBack, TapeHello, TapeReport
from carousel.tape import logs
from carousel.tape.gateway import gateway, record, turns
from carousel.tape.rest import rehearsal, schema, server
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.simulator import conditions
from carousel.transfer.client import StorageClient
from tests.support.gateways import (
    COSTS,
    LARGE,
    LIBRARY,
    PIN_S,
    POLL_S,
    SCALE,
    SIZES,
    SMALL,
    Front,
    assert_clean,
    connected,
    every_dialect,
    inject,
    recorded,
    states,
    stop_drives,
)
from tests.support.sites import make_site, until
from tests.support.tape import site_tls, violations


@every_dialect
async def test_stage_copy_and_release_on_no_more_drives_than_ours(tmp_path, dialect):
    async with connected(tmp_path, dialect) as rig, rig.tape():
        await rig.check_bytes([read for n in range(3) for read in rig.recall(n + 1, f"T{n}")])
        await until(lambda: sorted(rig.ended()) == [1, 2, 3])
    assert_clean(rig)
    mounts, reads = rig.trace()
    assert (len(mounts), sorted(reads["copy"])) == (3, list(range(1, 19)))
    assert not violations(LIBRARY, SIZES, mounts, reads)
    ends = reads.group_by(reads["file"] // len(SIZES)).max().sort("end_s")["end_s"]
    assert mounts["start_s"].max() >= ends[0]


@every_dialect
async def test_staged_bytes_stay_within_their_limit(tmp_path, dialect):
    """The site's cache is as small as the limit, so any excess would evict or fail a file."""
    limit = LARGE // SCALE + 2 * SMALL // SCALE
    site = connected(tmp_path, dialect, cache_bytes=limit, staged_bytes=limit)
    async with site as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0") + rig.recall(2, "T1"))
    assert rehearsal.leftovers(rig.journal)["reads_never_copied"] == 0
    assert_clean(rig)


@pytest.mark.parametrize("age_s", [3_600, 0])
async def test_small_visits_grow_old_together_unless_the_site_forbids_it(tmp_path, age_s):
    """The site's one drive needs a request of an hour, or 0.7 s here, for each mount."""
    library = LibraryConfig(**COSTS | {"drives": 1}, mount_age_s=3_600)
    site = connected(tmp_path, "eos", [SMALL], library=library, drives=1, mount_age_s=age_s)
    async with site as rig, rig.tape():
        status, open_at_once = rig.remote.status, set()
        rig.remote.status = lambda name: (
            open_at_once.add(len(rig.remote.drives.visits())) or status(name)
        )
        start_s = rig.remote.now()
        rig.remote.now = lambda: start_s  # the hour does not pass while the gateway is slow
        reads = [read for n in range(3) for read in rig.recall(n + 1, f"T{n}")]
        await until(lambda: (3 if age_s else 1) in open_at_once)
        del rig.remote.now
        await rig.check_bytes(reads)
        await until(lambda: sorted(rig.ended()) == [1, 2, 3])
    assert max(open_at_once) == (3 if age_s else 1)
    assert_clean(rig)


async def test_a_visit_with_a_long_queue_of_copies_ends_after_the_last(tmp_path, monkeypatch):
    """The leader would give up the queued reads, and order them again behind the same queue."""
    monkeypatch.setattr(gateway, "BACKED_UP_COPIES", 2)
    copy, queued, may_copy = gateway.Copier.copy, [], asyncio.Event()

    async def in_its_turn(*arguments):
        queued.append(arguments)
        await may_copy.wait()
        return await copy(*arguments)

    monkeypatch.setattr(gateway.Copier, "copy", in_its_turn)
    async with connected(tmp_path, "eos", [SMALL] * 4) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: len(queued) == len(reads))
        await asyncio.sleep(0.3)
        ended_early = rig.ended()
        may_copy.set()
        await rig.check_bytes(reads)
        await until(lambda: rig.ended() == [1])
    assert not ended_early


async def test_413_and_429_only_slow_it_down(tmp_path):
    quirks = {"request_files": 2, "open_requests": 2}
    async with connected(tmp_path, "dcache", quirks=quirks) as rig, rig.tape():
        inject(rig, conditions.SiteTrouble(5, "busy"))
        await rig.check_bytes(rig.recall(1, "T0") + rig.recall(2, "T1"))
    assert_clean(rig)


async def test_an_older_dcache_answers_too_many_files_with_403(tmp_path):
    async with connected(tmp_path, "dcache") as rig, rig.tape():
        stage = rig.remote.stage

        def two_at_most(files):
            if len(files) > 2:
                raise Forbidden("HTTP 403 Forbidden")
            return stage(files)

        rig.remote.stage = two_at_most
        await rig.check_bytes(rig.recall(1, "T0"))
    assert_clean(rig)


async def test_requests_are_whole_again_once_a_403_proves_to_be_about_rights(tmp_path):
    async with connected(tmp_path, "dcache") as rig, rig.tape():
        stage, sizes, allowed = rig.remote.stage, [], False

        def guarded(files):
            if not allowed:
                raise Forbidden("the token has no right to stage")
            sizes.append(len(files))
            return stage(files)

        rig.remote.stage = guarded
        reads = rig.recall(1, "T0")
        assert set(await rig.outcomes(reads)) == {"media"}
        assert "no right to stage" in rig.failed()[reads[0].copy].detail
        allowed = True
        await rig.check_bytes(rig.recall(2, "T0"))
    assert sizes == [len(SIZES)]


async def test_a_site_that_refuses_every_stage_is_not_asked_again_at_once(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL] * 20, poll_s=500) as rig, rig.tape():
        asked_s = []

        def refuse(files):
            asked_s.append(time.monotonic())
            raise BadInput("no route to the bulk service")

        rig.remote.stage = refuse
        assert set(await rig.outcomes(rig.recall(1, "T0"))) == {"media"}
    poll_s = 500 / COSTS["time_scale"]
    assert asked_s[-1] - asked_s[0] > 0.9 * poll_s * turns.LEAST_SLOWED_POLLS * 10


@every_dialect
async def test_a_tranche_spans_cartridges_and_is_not_condemned_with_one(tmp_path, dialect):
    async with connected(tmp_path, dialect, [SMALL]) as rig, rig.tape():
        inject(rig, conditions.Unreadable("T1", time.time() + 3_600))
        reads = [read for label in ("T0", "T1", "T2") for read in rig.reads(label)]
        assert await rig.outcomes(rig.recall(1, "unknown#1", reads)) == [
            "staged",
            "media",
            "staged",
        ]
    assert_clean(rig)


async def test_a_file_of_a_tranche_does_not_wait_for_an_earlier_request(tmp_path, monkeypatch):
    monkeypatch.setattr(gateway, "FULL_POLL_EVERY", 10**9)
    async with connected(tmp_path, "dcache", [SMALL], request_files=1) as rig, rig.tape():
        recall = rig.remote._recall
        rig.remote._recall = lambda files: recall([it for it in files if "/0/" not in it.path])
        reads = rig.recall(1, "unknown#1", rig.reads("T0") + rig.reads("T1"))
        assert await rig.outcomes(reads[1:]) == ["staged"]


async def test_a_file_that_has_grown_is_not_given_the_size_of_what_was_fetched(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        (read := rig.reads("T0")[0]).size = 1_000
        assert await rig.outcomes(rig.recall(1, "T0", [read])) == ["media"]
        assert "more bytes at the site than the 1,000" in rig.failed()[1].detail
    assert_clean(rig)


@pytest.mark.parametrize(("dialect", "word"), [("dcache", "LOST"), ("storm", "UNAVAILABLE")])
async def test_a_lost_file_does_not_condemn_its_cartridge(tmp_path, dialect, word):
    async with connected(tmp_path, dialect, [SMALL]) as rig, rig.tape():
        inject(rig, conditions.Unreadable("T0", time.time() + 3_600))
        rig.remote.locate = lambda path: schema.ArchiveInfo(path, word)
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]
        assert word in rig.failed()[1].detail


@pytest.mark.parametrize(
    ("locality", "error"), [("UNAVAILABLE", None), ("DISK", "it could not be written to tape")]
)
async def test_trouble_with_a_disk_server_counts_against_no_cartridge(tmp_path, locality, error):
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        rig.remote.download = lambda path: False
        rig.remote.locate = lambda path: schema.ArchiveInfo(path, locality, error)
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]
        assert "503" in rig.failed()[1].detail
    assert_clean(rig)


@every_dialect
async def test_a_file_evicted_before_its_copy_is_staged_again(tmp_path, dialect):
    async with connected(tmp_path, dialect) as rig, rig.tape():
        inject(rig, conditions.SiteTrouble(2, "eviction"))
        await rig.check_bytes(rig.recall(1, "T0"))
    assert rehearsal.leftovers(rig.journal)["reads_never_copied"] == 2
    assert_clean(rig)


async def test_eos_evicts_a_file_before_any_poll_has_seen_it(tmp_path):
    async with connected(tmp_path, "eos", [SMALL]) as rig, rig.tape():
        status, evicted = rig.remote.status, []

        def evict_first(name):
            rig.remote.settle()
            for path in rig.remote.pinned()[: not evicted]:
                rig.remote.evict(path)
                evicted.append(path)
            return status(name)

        rig.remote.status = evict_first
        await rig.check_bytes(rig.recall(1, "T0"))
    assert evicted
    assert_clean(rig)


@every_dialect
async def test_a_lost_stage_reply_is_reported_and_its_files_still_come(tmp_path, dialect):
    async with connected(tmp_path, dialect) as rig, rig.tape():
        inject(rig, conditions.SiteTrouble(1, "lost_stage_reply"))
        await rig.check_bytes(rig.recall(1, "T0"))
    assert recorded(rig) == ["stage_reply_lost"] * len(SIZES)
    assert rehearsal.leftovers(rig.journal)["pins_left"] == len(SIZES)
    assert_clean(rig, lost=len(SIZES))


@pytest.mark.parametrize("rereads", [False, True])
async def test_a_second_copy_of_a_file_left_pinned_needs_tape_only_in_rehearsals(tmp_path, rereads):
    async with connected(tmp_path, "eos", [SMALL], quirks={"rereads": rereads}) as rig, rig.tape():
        inject(rig, conditions.SiteTrouble(1, "lost_stage_reply"))
        await rig.check_bytes(rig.recall(1, "T0"))
        await rig.check_bytes(rig.recall(2, "T0"))
    assert rig.trace()[1]["copy"].to_list() == ([1, 2] if rereads else [2])
    assert rehearsal.leftovers(rig.journal)["pins_left"] == 1
    assert_clean(rig, lost=1)


async def test_a_lost_release_reply_never_costs_another_user_their_hold(tmp_path):
    async with connected(tmp_path, "eos", [SMALL]) as rig:
        path = rig.files["file"][0]
        rig.remote.stage([schema.StageFile(path)])
        inject(rig, conditions.SiteTrouble(1, "lost_release_reply"))
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
        async with rig.tape():
            await rig.check_bytes(rig.recall(2, "T1"))
        assert rig.remote.pinned() == [path]
    assert recorded(rig) == ["release_reply_lost"]


@every_dialect
async def test_reads_taken_back_are_cancelled_at_the_site(tmp_path, dialect):
    """With no mount rule, the third visit waits for one of our drives however long that takes."""
    async with connected(tmp_path, dialect, mount_age_s=0) as rig, rig.tape():
        stop_drives(rig)
        reads = [read for n in range(3) for read in rig.recall(n + 1, f"T{n}")]
        await until(lambda: recorded(rig) == ["held"] * 12)
        rig.send(TakeBack([read.copy for read in reads]))
        assert set(await rig.outcomes(reads)) == {"taken_back"}
        await until(lambda: sorted(rig.ended()) == [1, 2, 3])
        assert not rig.remote.drives.visits()
    assert_clean(rig)


@pytest.mark.parametrize("spelling", ["CANCELLED", "CANCELED"])
async def test_a_file_that_the_site_cancels_is_asked_for_again(tmp_path, spelling):
    async with connected(tmp_path, "dcache", [SMALL], quirks={"cancelled": spelling}) as rig:
        stage = rig.remote.stage

        def cancel_first(files):
            rig.remote.stage = stage
            rig.remote.cancel(name := stage(files), [files[0].path])
            return name

        rig.remote.stage = cancel_first
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
    assert_clean(rig)


@pytest.mark.parametrize("polls", [3, gateway.MAX_UNLISTED_POLLS])
async def test_a_request_that_the_site_does_not_list_is_waited_for_and_then_reported(
    tmp_path, polls
):
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        status, blanks = rig.remote.status, [schema.Status([])] * polls
        rig.remote.status = lambda name: (
            blanks.pop() if (known := status(name)) and blanks else known
        )
        await rig.check_bytes(rig.recall(1, "T0"))
    assert recorded(rig) == ([] if polls == 3 else ["request_lost"])
    assert rehearsal.leftovers(rig.journal)["ok"]


@every_dialect
async def test_failures_are_told_apart(tmp_path, dialect):
    async with connected(tmp_path, dialect, [SMALL, 0], staged_bytes=10**5) as rig, rig.tape():
        inject(rig, conditions.Unreadable("T0", time.time() + 3_600))
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media", "staged"]
        strangers = [Read(100, 0, 5, -1, "s1", "/nowhere"), Read(101, 0, 10**6, -1, "s1", "/big")]
        assert await rig.outcomes(rig.recall(2, "T1", strangers)) == ["media", "missing"]
        assert "No such file" in rig.failed()[100].detail
        assert "staged_bytes" in rig.failed()[101].detail
        inject(rig, conditions.BadReads(1, "corrupt"))
        unchecked = rig.reads("T2")[0]
        unchecked.adler32 = -1
        assert await rig.outcomes(rig.recall(3, "T2", [unchecked])) == ["media"]
    assert_clean(rig)


@pytest.mark.parametrize(("size", "outcome"), [(SMALL, "staged"), (LARGE, "media")])
async def test_a_download_that_breaks_off_stages_nothing_short(tmp_path, size, outcome):
    async with connected(tmp_path, "dcache", [size]) as rig, rig.tape():
        inject(rig, conditions.BadReads(1, "short"))
        assert await rig.outcomes(rig.recall(1, "T0")) == [outcome]
    assert_clean(rig)


async def test_a_renewed_token_is_picked_up_and_never_logged(tmp_path, caplog):
    async with connected(tmp_path, "dcache") as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        (tmp_path / "expected").write_text("second")
        reads = rig.recall(2, "T1")
        await until(lambda: "401" in caplog.text and states(rig) == {"down"})
        (tmp_path / "token").write_text("second")
        await rig.check_bytes(reads)
        await until(lambda: states(rig) == {"idle"})
    assert "first" not in caplog.text
    assert_clean(rig)


async def test_a_new_leader_is_told_of_requests_and_none_is_made_again(tmp_path):
    async with connected(tmp_path, "eos") as rig, rig.tape():
        stop_drives(rig)
        reads = rig.recall(1, "T0")
        await until(lambda: recorded(rig) == ["held"] * len(SIZES))
        before = record.pins(rig.site.data("tape"))
        rig.leader.hub.drop(max(rig.leader.peers))
        await until(lambda: len(rig.leader.of(TapeHello)) == 2)
        assert [visit.reads for visit in rig.leader.of(TapeHello)[1].visits] == [reads]
        assert record.pins(rig.site.data("tape")) == before


@every_dialect
async def test_a_killed_gateway_takes_its_requests_over(tmp_path, dialect, monkeypatch):
    monkeypatch.setattr(gateway, "INHERIT_S", 3_600)
    async with connected(tmp_path, dialect) as rig:
        command = ["-m", "carousel", "tape", "--cluster", rig.site.folder]
        process = await asyncio.create_subprocess_exec(sys.executable, *command)
        rig.remote.drives.hold(0)
        rig.remote.drives.hold(1)
        try:
            await rig.greeted(TapeHello)
            rig.send(Recall(1, "T0", rig.reads("T0"), True, 0))
            rig.send(Recall(2, "T1", rig.reads("T1"), True, 0))
            await until(lambda: recorded(rig) == ["held"] * 12)
        finally:
            process.send_signal(signal.SIGKILL)
            await process.wait()
        for drive in (0, 1):
            rig.remote.drives.resume(rig.remote.now(), drive)
        await until(lambda: len(rig.remote.pinned()) == 12)
        async with rig.tape():
            await rig.check_bytes(rig.recall(3, "T0"))
    assert len(rig.trace()[0]) == 2  # T0 was not mounted again, and T1's pins were given up
    assert_clean(rig)


@every_dialect
async def test_what_a_wiped_gateway_leaves_pinned_is_bounded_and_does_not_last(
    tmp_path, monkeypatch, dialect
):
    monkeypatch.setattr("carousel.tape.gateway.turns.CARTRIDGE_FRACTION", 1)  # T0 fills the limit
    limit = sum(SIZES) // SCALE
    site = connected(tmp_path, dialect, cache_bytes=2 * limit, staged_bytes=limit)
    async with site as rig:
        rig.remote.drives.hold(0)
        async with rig.tape():
            rig.recall(1, "T0")
            await until(lambda: recorded(rig) == ["held"] * len(SIZES))
            rig.recall(2, "T1")
            await until(lambda: any(2 in report.mounted for report in rig.leader.of(TapeReport)))
        shutil.rmtree(rig.site.data("tape"))
        rig.remote.drives.resume(rig.remote.now(), 0)
        async with rig.tape():
            await rig.check_bytes([r for n in range(3) for r in rig.recall(n + 3, f"T{n}")])
        sizes = dict(rig.files.select("file", "size").iter_rows())
        assert 0 < sum(sizes[path] for path in rig.remote.pinned()) <= limit and not recorded(rig)
        if DIALECTS[dialect].firm_pins:
            expired_s = rig.remote.now() + PIN_S + 3_600
            rig.remote.now = lambda: expired_s
            rig.remote.apply_conditions()
            assert not rig.remote.pinned()
            assert (
                RestConfig(url="https://tape.invalid", staged_bytes=1).disk_lifetime_s < 5 * 3_600
            )
        else:  # they give way to whoever needs the room
            others = rig.files["file"].to_list()[len(SIZES) :]
            rig.remote.stage([schema.StageFile(path) for path in others])
            await until(lambda: sorted(rig.remote.pinned()) == sorted(others))


async def test_calls_cut_off_by_a_crash_are_reported_and_not_made_again(tmp_path):
    with contextlib.closing(record.Record(tmp_path)) as first:
        for key, state in enumerate(["staging", "held", "releasing"]):
            first.put(key, "/a", 1, "r", state, 0)
        await first.sync()
    with contextlib.closing(record.Record(tmp_path)) as second:
        states = [pin.state for pin in second.found]
    assert states == ["stage_reply_lost", "held", "release_reply_lost"]


@every_dialect
async def test_a_node_checks_a_file_against_the_sites_own_checksum(tmp_path, dialect):
    async with connected(tmp_path, dialect, [LARGE]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        inject(rig, conditions.BadReads(1, "corrupt"))
        unchecked = msgspec.structs.replace(rig.reads("T1")[0], adler32=-1)
        assert await rig.outcomes(rig.recall(2, "T1", [unchecked])) == ["media"]
    assert_clean(rig)


@pytest.mark.parametrize("hashed", [False, True])
async def test_nodes_get_the_sites_certificates_from_the_gateway(tmp_path, hashed):
    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=True)
    authorities, port = files.authority, free_port()
    if hashed:
        (authorities := tmp_path / "hashed").mkdir()
        name = crypto.load_certificate(crypto.FILETYPE_PEM, files.authority.read_bytes())
        shutil.copy(files.authority, authorities / f"{name.subject_name_hash():08x}.0")
    keys = {
        "certificate_file": files.certificate,
        "key_file": files.key,
        "authorities": authorities,
    }
    keys = {key: str(path) for key, path in keys.items()} | {"url": f"davs://localhost:{port}"}
    site = connected(tmp_path, "dcache", **keys)
    async with site as rig, server.serve(rig.remote, port, None, tls), rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))


async def test_a_copy_is_in_the_log_before_its_node_is_told_to_fetch_it(tmp_path, monkeypatch):
    """The node would finish the copy even if the gateway were killed in that moment."""
    pull, logged = StorageClient.pull, []

    def note_and_pull(self, *order):
        logged.extend(row[0] for row in eventlog.read(rig.journal, logs.GATEWAY_LOG))
        return pull(self, *order)

    monkeypatch.setattr(StorageClient, "pull", note_and_pull)
    async with connected(tmp_path, "dcache", [LARGE]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
    assert "copying" in logged


def test_a_stored_configuration_with_movers_still_opens(tmp_path):
    tape = RestConfig(url="https://tape.invalid", staged_bytes=1)
    path = make_site(tmp_path, tape=tape).folder / "cluster.toml"
    path.write_text(path.read_text().replace("[tape]", '[tape]\nmovers = 16\nmover_hosts = ["a"]'))
    assert Site(tmp_path).cluster.tape == tape


async def test_nodes_are_not_sent_an_authority_that_cannot_be_parsed(tmp_path):
    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=False)
    (folder := tmp_path / "hashed").mkdir()
    name = crypto.load_certificate(crypto.FILETYPE_PEM, files.authority.read_bytes())
    shutil.copy(files.authority, folder / f"{name.subject_name_hash():08x}.0")
    (folder / "00000000.0").write_bytes(files.authority.read_bytes()[:200])
    port = free_port()
    site = connected(
        tmp_path, "dcache", [LARGE], authorities=str(folder), url=f"davs://localhost:{port}"
    )
    async with site as rig, server.serve(rig.remote, port, None, tls), rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("status", [200, 403, 404, 503])
async def test_a_download_that_fails_in_any_way_counts_against_its_file(
    tmp_path, monkeypatch, size, status
):
    Front(monkeypatch, lambda r: status * (r.method == "GET" and r.path.startswith("/raw")))
    async with connected(tmp_path, "dcache", [size] * 12) as rig, rig.tape():
        assert set(await rig.outcomes(rig.recall(1, "T0"))) == {"media"}
    assert_clean(rig)


async def test_a_file_that_fails_under_a_damaged_name_gets_the_sites_error(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        failed = schema.FileStatus("/w/0", "FAILED", error="no such entry")
        rig.remote.status = lambda name: schema.Status([failed])
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]
        assert "no such entry" in rig.failed()[1].detail


async def test_open_requests_stay_within_their_limit(tmp_path):
    site = connected(tmp_path, "dcache", [SMALL] * 20, request_files=2, open_requests=4)
    async with site as rig, rig.tape():
        stage, counts = rig.remote.stage, []

        def counting(files):
            counts.append(1 + sum(request.is_open() for request in rig.remote._requests.values()))
            return stage(files)

        rig.remote.stage = counting
        stop_drives(rig, for_s=0.3)
        rig.send(Recall(1, "T0", [], False, 3_600))
        rig.send(Recall(2, "T1", [], False, 3_600))
        await rig.check_bytes(rig.recall(1, "T0") + rig.recall(2, "T1"))
    assert max(counts) == 4


async def test_dcache_is_left_room_for_releases_and_other_users(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL] * 120, request_files=1) as rig, rig.tape():
        stop_drives(rig)
        rig.recall(1, "T0")
        await until(lambda: recorded(rig).count("held") >= 50)
        await asyncio.sleep(20 * POLL_S)
        assert len(rig.remote._requests) == 50


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("listed", [False, True], ids=["no checksum", "in the inventory"])
async def test_a_site_without_checksums_is_read(tmp_path, monkeypatch, size, listed):
    front = Front(monkeypatch, lambda request: 405 * ("Want-Digest" in request.headers))
    async with connected(tmp_path, "dcache", [size]) as rig, rig.tape():
        (read,) = rig.reads("T0")
        read.adler32 = read.adler32 if listed else -1
        await rig.check_bytes(rig.recall(1, "T0", [read]))
    assert len(front.refused) == (not listed)


@pytest.mark.parametrize("size", [SMALL, LARGE])
async def test_a_download_waits_as_long_as_a_busy_door_asks(tmp_path, monkeypatch, size):
    asked_s = []

    def refuse(request):
        if request.path.startswith("/raw"):
            asked_s.append(time.monotonic())
            if len(asked_s) == 1:
                raise web.HTTPTooManyRequests(headers={"Retry-After": "1"})

    Front(monkeypatch, refuse)
    async with connected(tmp_path, "dcache", [size]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
    assert asked_s[1] - asked_s[0] >= 1


async def test_a_node_shows_the_token_to_the_server_that_a_door_names(tmp_path, monkeypatch):
    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=False)
    port = free_port()

    def redirect(request):
        if request.path.startswith("/raw") and not request.secure:
            raise web.HTTPTemporaryRedirect(f"https://localhost:{port}{request.raw_path}")

    Front(monkeypatch, redirect)
    keys = {"authorities": str(files.authority), "token_hosts": ["local*"]}
    async with (
        connected(tmp_path, "dcache", [LARGE], **keys) as rig,
        server.serve(rig.remote, port, tmp_path / "expected", tls),
        rig.tape(),
    ):
        await rig.check_bytes(rig.recall(1, "T0"))


async def test_a_command_gives_a_new_token_when_the_site_refuses_the_last(tmp_path):
    keys = {"token_file": None, "token_command": ["cat", str(tmp_path / "expected")]}
    async with connected(tmp_path, "dcache", **keys) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        (tmp_path / "expected").write_text("second")
        await rig.check_bytes(rig.recall(2, "T1"))


async def test_a_few_files_that_keep_failing_are_no_trouble_of_the_site(tmp_path, caplog):
    def refuse(files):
        raise Forbidden("not these")

    async with connected(tmp_path, "dcache") as rig, rig.tape():
        rig.remote.stage = refuse
        for visit in 1, 2:
            assert set(await rig.outcomes(rig.recall(visit, "T0"))) == {"media"}
        assert "the site" not in caplog.text
        await rig.outcomes(rig.recall(3, "T1"))
        assert "in a row" in caplog.text
