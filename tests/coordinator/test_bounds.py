"""Input that used to stop a leader is refused first, and a catalog that holds some still works."""

import asyncio
import fnmatch
import io
import random
import shutil
import threading
import time
from types import SimpleNamespace

import aiohttp
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from carousel.coordinator import access, offload, preparation, tables
from carousel.core.catalog.texts import Texts
from carousel.core.steps.selection import Selection
from carousel.errors import BadInput, TooLarge
from carousel.inputs import companions, inventory, selection
from carousel.inputs.archive import Archive, Overrun
from carousel.inputs.archive.segment import Segment
from carousel.net import security
from carousel.protocol import commands as c
from carousel.protocol.forecast import Forecast
from tests.support.leaders import playing
from tests.support.requests import campaign, prepare, repeated, small
from tests.support.sites import PATIENCE_S, until

STEP = c.CampaignSpec(name="step", command=["true"], outputs_of=c.Reading(campaign="reco"))


def step(**reading) -> c.CampaignSpec:
    return replace(STEP, outputs_of=replace(STEP.outputs_of, **reading))


def latin1(rows: int, kind: pa.DataType) -> pa.Array:
    raw = pa.large_binary() if kind == pa.large_string() else pa.binary()
    return pa.array([b"caf\xe9%d" % n for n in range(rows)], raw).view(kind)


async def test_a_submission_past_a_limit_is_refused(tmp_path):
    async with small(tmp_path) as (_, client):
        spec, tasks = campaign(tmp_path, "new")
        place = tasks.column_names.index("task")
        for refusal, words, offer in (
            (BadInput, "sample", (step(sample=10**20), tasks)),
            (BadInput, "101 patterns", (step(files=[f"*{n}" for n in range(101)]), tasks)),
            (TooLarge, "1 MiB", (replace(spec, env={"X": "x" * 2**21}), tasks)),
            (TooLarge, "1 MiB", (replace(spec, command=["echo", "{abcde}" * 200_000]), tasks)),
            (BadInput, "UTF-8", (spec, tasks.set_column(place, "task", latin1(5, pa.string())))),
            (BadInput, "decimal256", (spec, tasks.append_column("size", DECIMALS))),
        ):
            with pytest.raises(refusal, match=words):
                await client.submit(offer)
            with pytest.raises(refusal, match=words):
                await client.plan(*offer, Forecast)
        assert [each.name for each in (await client.status()).campaigns] == ["done", "reco"]


DECIMALS = pa.array([1] * 5, pa.decimal256(50))


async def test_an_inventory_that_is_not_utf8_is_refused(tmp_path):
    async with small(tmp_path) as (_, client):
        table = inventory.read(tmp_path / "files.csv").slice(0, 1)
        with pytest.raises(BadInput, match="UTF-8"):
            await client.add_inventory(table.set_column(0, "file", latin1(1, pa.large_string())))


def test_stored_names_that_are_not_utf8_can_be_read():
    for chunks in 1, 2:
        names = Texts([latin1(2, pa.large_string())] * chunks)
        assert [names[1]] == names.take([1]) == ["caf\\xe91"]


async def test_commands_cannot_swell_a_campaign(tmp_path):
    def env(name: str, value: str | None) -> c.Amend:
        return c.Amend(campaign="reco", settings=c.SettingsChange(env={name: value}))

    async with small(tmp_path) as (_, client):
        with pytest.raises(BadInput, match="`host` may have"):
            await client.command(c.DrainWorker(host="x" * 5_000))
        await client.command(env("A", "x" * 700_000))
        with pytest.raises(TooLarge, match="1 MiB"):
            await client.command(env("B", "x" * 700_000))
        assert list((await client.detail("reco")).spec.env) == ["A"]


def test_a_shared_input_cannot_nest_without_end():
    own = pl.lit("/d" * 60 + "/f")
    assert pl.select(companions.name("{input_dir}/" + "../" * 50 + "c", own)).item() == (
        "/d" * 10 + "/c"
    )
    with pytest.raises(BadInput, match="over 50 times"):
        companions.name("{input_dir}/" + "../" * 1_000 + "c", own)


def test_a_stored_step_with_thousands_of_patterns_is_quick_and_right():
    odd = ["whole", "[ab]x?", "[!]]*y", "q[*z"]
    patterns = [f"histograms*run{n:06}*.root" for n in range(20_000)] + odd
    began = time.process_time()
    wants = Selection(c.Reading(campaign="a", files=patterns)).wants
    names = [f"histograms-detector-a-run{n:06}-part.root" for n in range(19_000, 23_000)]
    assert list(map(wants, names)) == [True] * 1_000 + [False] * 3_000
    assert time.process_time() - began < 5  # it was 20 s
    draw = random.Random(1)
    for name in ["whole", *("".join(draw.choices("abxyqz[]", k=3)) for _ in range(2_000))]:
        assert wants(name) == any(fnmatch.fnmatchcase(name, pattern) for pattern in odd)


def test_an_upload_is_weighed_before_it_is_unpacked(tmp_path):
    path, most_rows = tmp_path / "upload", offload.THREAD_LIMIT_ROWS
    path.write_bytes(repeated("x" * 100_000, 10_000))
    with pytest.raises(BadInput, match="longer than 4,096 bytes"):
        tables.upload_weight(path, most_rows)
    for name, in_thread in ("x" * 4_000, False), ("x" * 100, True):
        path.write_bytes(repeated(name, 100_000))
        assert (tables.upload_weight(path, most_rows) <= most_rows) == in_thread


async def ask(rig, method: str, path: str, data: bytes = b"") -> tuple[int, dict]:
    token = {"Authorization": f"Bearer {security.token(rig.site, 'operator')}"}
    url = rig.site.url(rig.site.coordinator("c1")) + path
    async with (
        aiohttp.ClientSession() as session,
        session.request(method, url, data=data, headers=token) as reply,
    ):
        return reply.status, await reply.json()


async def test_uploads_leave_half_of_the_disk_free(tmp_path, monkeypatch):
    def usage(path):
        kept = sum(each.stat().st_size for each in folder.iterdir())
        return SimpleNamespace(free=1_000_000 - kept) if path == folder else real(path)

    def upload(size_bytes: int) -> bytes:
        pq.write_table(pa.table({"x": [random.randbytes(size_bytes)]}), data := io.BytesIO())
        return data.getvalue()

    async with playing(tmp_path) as (rig, client):
        folder, real = rig.site.data("c1") / "uploads", shutil.disk_usage
        async with rig.coordinator():
            await prepare(rig, client)
            monkeypatch.setattr(shutil, "disk_usage", usage)
            for _ in range(20):
                assert (await ask(rig, "POST", "/v1/uploads", upload(100_000)))[0] == 200
                assert usage(folder).free > 490_000
            assert (await ask(rig, "POST", "/v1/uploads", upload(600_000)))[0] == 413
            await client.submit(campaign(tmp_path, "new"))
            before = set(folder.iterdir())
            assert (await ask(rig, "POST", "/v1/uploads", b"not Parquet"))[0] == 400
            assert set(folder.iterdir()) == before
        assert not list(folder.iterdir())


async def test_a_client_uploads_again_what_the_leader_has_dropped(tmp_path, monkeypatch):
    async with small(tmp_path) as (rig, client):
        send, sent = client._send, []

        async def dropped_once(*arguments):
            sent.append(await send(*arguments))
            (rig.site.data("c1") / "uploads" / sent[0]).unlink(missing_ok=True)
            return sent[-1]

        monkeypatch.setattr(client, "_send", dropped_once)
        assert (await client.submit(campaign(tmp_path, "new"))).submitted.outcome.changed


async def test_every_error_is_json(tmp_path, monkeypatch):
    async with small(tmp_path) as (rig, _):
        deep = b'{"x":' + b"[" * 1_000_000 + b"]" * 1_000_000 + b"}"
        assert (await ask(rig, "POST", "/v1/commands", deep))[0] == 400
        assert (await ask(rig, "DELETE", "/v1/status"))[0] == 405
        monkeypatch.setattr("carousel.coordinator.inquiries.detail", lambda *_: 1 / 0)
        status, body = await ask(rig, "GET", "/v1/campaigns/reco")
        assert (status, body["code"]) == (500, "internal")


def test_a_file_can_move_in_an_inventory_with_over_2_gib_of_datasets():
    rows = 65_536
    columns = {f.name: pa.nulls(rows, f.type) for f in inventory.SCHEMA}
    columns |= {"file": pa.repeat("f", rows), "dataset": pa.repeat("d" * 1_000, rows)}
    part = pa.table(columns, inventory.SCHEMA)
    move = part.slice(0, 1).set_column(2, "position", [[7]]).append_column("id", [[5]])
    archive = Archive().plus([Segment(lambda: part)] * 33 + [Segment(lambda: move)])
    assert archive.column("dataset", np.array([0, 33 * rows - 1])).to_list() == ["d" * 1_000] * 2
    assert archive.column("position", np.array([4, 5])).to_list() == [None, 7]


async def test_an_open_campaigns_patterns_are_bounded(tmp_path):
    async with small(tmp_path) as (_, client):
        rows = pl.DataFrame({"name": ["/raw/1", *(f"/{n:0100}" for n in range(20_000))], "line": 1})
        wanted = selection.pack(selection.Rules(kind="patterns", source="x", open=True), rows)
        with pytest.raises(TooLarge, match="patterns would take"):
            await client.submit((c.CampaignSpec(name="open", command=["true"]), wanted), True)


async def test_a_body_with_millions_of_values_is_refused_before_it_is_decoded(tmp_path):
    """Each ends in an unknown field, which a decoder would report."""
    env = b'{"env":{' + b'"a":"",' * 600_000 + b'"a":""},"unknown":1}'
    codes = b'{"final_exit_codes":[' + b"1," * 2_000_000 + b'1],"unknown":1}'
    async with small(tmp_path) as (rig, client):
        url = rig.site.url(rig.site.coordinator("c1"))
        for path, start in (
            ("plan", b'{"spec":'),
            ("campaigns", b'{"spec":'),
            ("commands", b'{"type":"Amend","campaign":"reco","settings":'),
        ):
            for settings in env, codes:
                body = io.BytesIO(start + settings + b"}")
                with pytest.raises(TooLarge, match="more values"):
                    await client._transport.json("POST", f"{url}/v1/{path}", dict, data=body)
        many = c.ChangeTasks(campaign="reco", verb="defer", tasks=["1"] * 1_200_000)
        assert (await client.command(many)).tasks == 1


def test_an_upload_with_a_huge_footer_is_refused_before_that_is_parsed(tmp_path):
    size_bytes = 9 * 2**20
    footer = bytes(size_bytes) + size_bytes.to_bytes(4, "little")
    (path := tmp_path / "upload").write_bytes(b"PAR1" + footer + b"PAR1")
    with pytest.raises(TooLarge, match="larger row groups"):
        tables.upload_rows(path)


async def test_a_destination_past_a_limit_is_refused(tmp_path):
    async with small(tmp_path) as (_, client):
        (spec, tasks), url = campaign(tmp_path, "new"), str(tmp_path / "out")
        for keys in (
            {"url": url, "path": "{task}/" + "x" * 2_000},
            {"url": url, "path": "{file}" * 100},
            {"url": url + "/x" * 3_000},
            {"url": url, "routes": (c.Route(files=("*",), url=url + "/x" * 3_000),)},
        ):
            with pytest.raises(BadInput, match="may have"):
                await client.submit((replace(spec, destination=c.Destination(**keys)), tasks))
            with pytest.raises(BadInput, match="may have"):
                change = c.DestinationChange(**keys)
                await client.command(c.Amend(campaign="reco", destination=change))


def test_costly_shared_inputs_go_to_a_process_or_are_refused(tmp_path):
    (tmp_path / "files.csv").write_text("file,size,cartridge,order\n/raw/0,5,T0,0\n")
    archive = Archive.of(inventory.read(tmp_path / "files.csv"))

    def resolve(entries: int, parts: int) -> None:
        limited = archive.allowing(offload.THREAD_LIMIT_ROWS)
        companions.Companions(["{input_stem}" * parts] * entries, np.zeros(1, np.int32), limited)

    resolve(10, 2)
    with pytest.raises(Overrun):
        resolve(10, 100)
    with pytest.raises(BadInput, match="3,100 placeholders"):
        resolve(31, 100)


async def test_slow_plans_leave_threads_for_a_submission(tmp_path, monkeypatch):
    resolve, release, arrived = preparation.resolve_tasks, threading.Event(), []

    def slowly(archive, upload, submission, *rest):
        if submission.spec.name == "slow":
            release.wait()
        return resolve(archive, upload, submission, *rest)

    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(preparation, "resolve_tasks", slowly)
        monkeypatch.setattr(access, "check_group", lambda *_: arrived.append(1))
        slow = campaign(tmp_path, "slow")
        plans = asyncio.gather(*(client.plan(*slow, Forecast) for _ in range(offload.MAX_THREADS)))
        try:
            await until(lambda: len(arrived) == offload.MAX_THREADS)
            await asyncio.wait_for(client.submit(campaign(tmp_path, "new")), PATIENCE_S)
        finally:
            release.set()
            await plans
