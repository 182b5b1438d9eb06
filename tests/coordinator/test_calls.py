"""Copies of a call that arrive late or twice, and rights and facts that change on its way."""

import asyncio
import socket

import aiohttp
import msgspec
import pytest

from carousel.cli import campaigns, common, sending
from carousel.client import AsyncClient, Client
from carousel.consensus.interface import Lost
from carousel.consensus.term import BaseTerm
from carousel.coordinator import checkpoints, superseding
from carousel.coordinator.leader import Leader
from carousel.core.catalog import people
from carousel.core.catalog.records import Signed, TaskState
from carousel.core.scheduler import Scheduler
from carousel.errors import Conflict, Unavailable
from carousel.inputs import inventory
from carousel.net import acks, security
from carousel.protocol import commands as c
from carousel.protocol.api import InventoryOutcome, InventoryRequest, Submission
from carousel.protocol.people import CALL_HEADER
from tests.support.leaders import playing
from tests.support.requests import PAUSE, RESUME, campaign, head, post, prepare, small
from tests.support.sites import until


def lose_next(monkeypatch, client: AsyncClient, meanwhile=None) -> list[tuple[bytes, dict]]:
    """Hold back the client's next POST. Or, with `meanwhile`, lose its answer and then do that."""
    held, send = [], client._transport.json

    async def lossy(method, url, kind, **options):
        if method != "POST" or held:
            return await send(method, url, kind, **options)
        held.append((await options["data"].as_bytes(), options["headers"]))
        if meanwhile:
            await send(method, url, kind, **options)
            await meanwhile()
        raise Unavailable("no answer")

    monkeypatch.setattr(client._transport, "json", lossy)
    return held


@pytest.mark.parametrize("tail_entries", [1, 10_000], ids=["checkpoint", "log"])
@pytest.mark.parametrize("no_op", [False, True])
async def test_a_late_copy_does_not_undo_a_later_call(tmp_path, monkeypatch, no_op, tail_entries):
    monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", tail_entries)
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await prepare(rig, client)
            if no_op:
                await client.command(PAUSE)
            held = lose_next(monkeypatch, client)
            assert (await client.command(PAUSE)).changed != no_op
            await client.command(RESUME)
        async with rig.coordinator():
            assert await post(rig, *held[0]) == Conflict.http_status
            assert (await client.campaign("reco")).state != "paused"


async def test_a_late_copy_of_a_refused_call_does_nothing(tmp_path, monkeypatch):
    async with small(tmp_path) as (rig, client):
        held = lose_next(monkeypatch, client)
        with pytest.raises(Exception, match="no campaign named"):
            await client.command(c.Amend(campaign="new", priority=7))
        await client.submit(campaign(tmp_path, "new"))
        await post(rig, *held[0])
        assert (await client.campaign("new")).priority == 0


@pytest.mark.parametrize("first, second", [(PAUSE, RESUME), (RESUME, PAUSE)])
async def test_a_call_whose_answer_is_lost_acts_once(tmp_path, monkeypatch, first, second):
    async with small(tmp_path) as (_, client):
        await client.command(second)
        lose_next(monkeypatch, client, lambda: client.command(second))
        assert (await client.command(first)).changed
        assert ((await client.campaign("reco")).state == "paused") == (second is PAUSE)


@pytest.fixture
def hold(monkeypatch):
    """Holds a task of `reco`."""
    leaders, run = [], Leader.run
    monkeypatch.setattr(Leader, "run", lambda self: leaders.append(self) or run(self))
    return lambda task: leaders[-1].feed(
        lambda _: leaders[-1].engine.context.set_tasks(1, [task], TaskState.HELD, "test")
    )


@pytest.mark.parametrize("verb", ["retry", "abandon", "defer"])
async def test_a_repeat_gives_the_first_outcome_and_takes_no_further_task(
    tmp_path, monkeypatch, hold, verb
):
    async def hold_two():
        hold(1), hold(2)

    async with small(tmp_path) as (_, client):
        hold(0)
        lose_next(monkeypatch, client, hold_two)
        outcome = await client.command(c.ChangeTasks(campaign="reco", verb=verb))
        assert (outcome.changed, outcome.tasks) == (True, 1)
        assert "first answer was lost: 1 task of reco is" in outcome.message
        assert (await client.campaign("reco")).held == 2


@pytest.mark.parametrize("tail_entries", [1, 10_000], ids=["checkpoint", "log"])
async def test_the_next_leader_knows_what_a_scan_found(tmp_path, monkeypatch, tail_entries):
    async def scan(number: int, upload: str) -> InventoryOutcome:
        return await client._transport.json(
            "POST",
            f"{rig.site.url(rig.site.coordinator('c1'))}/v1/inventory",
            InventoryOutcome,
            data=msgspec.json.encode(InventoryRequest(upload=upload, verb="scan")),
            headers={CALL_HEADER: f"{'a' * 16}.{number}"},
        )

    monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", tail_entries)
    (listing := tmp_path / "scan.csv").write_text(
        "file,size,cartridge,order\n/raw/0,5,T0,0\n/new,7,N,0\n"
    )
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await prepare(rig, client)
            first = await scan(1, upload := await client.upload(inventory.read(listing)))
        async with rig.coordinator():
            second = await scan(2, upload)
    assert (second.added, second.differing_count) == (1, 1)
    assert second.message.endswith(first.message)
    assert msgspec.structs.replace(second, message=first.message) == first


async def test_each_command_of_one_step_answers_its_repeat_alike_and_acts_once(tmp_path):
    commands = [
        *(
            c.ChangeTasks(campaign="reco", verb=it, tasks=["0"])
            for it in ("defer", "abandon", "retry")
        ),
        *(c.ChangeCampaign(campaign="reco", verb=it) for it in ("pause", "suspend", "resume")),
        c.Amend(campaign="reco", priority=3, command=["other"]),
        c.Limit(drives=1),
        c.HoldCartridge(cartridge="T3"),
        c.DrainWorker(host="elsewhere"),
        *(c.ChangeNode(node="s1", verb=it) for it in ("drain", "undrain")),
        c.SetGroup(name="students"),
        c.IssueToken(name="ann", role="owner", sha256="0" * 64),
        c.SetOwner(campaign="reco", owner="ann"),
        c.RevokeToken(name="ann"),
        c.RemoveGroup(name="students"),
        c.SetHook(name="hook", program=["true"]),
        c.RemoveHook(name="hook"),
        c.ChangeCampaign(campaign="reco", verb="cancel"),
    ]
    async with small(tmp_path) as (rig, client):
        url, before = rig.site.url(rig.site.coordinator("c1")), len(await client.decisions())
        for number, command in enumerate(commands):
            tries = iter([f"{number:016}.1", f"{number:016}.2"])
            first = await client._post_to(f"{url}/v1/commands", c.Outcome, command, tries)
            second = await client._post_to(f"{url}/v1/commands", c.Outcome, command, tries)
            assert second.message.endswith(f"was lost: {first.message}")
            assert msgspec.structs.replace(second, message=first.message) == first
        assert len(await client.decisions()) == before + len(commands)


async def test_each_command_of_several_steps_answers_its_repeat_alike_and_acts_once(tmp_path):
    async with small(tmp_path) as (rig, client):
        await client.submit(
            {"name": "open", "command": ["true"], "inputs": {"files": ["/raw/0"], "open": True}}
        )
        through = (await client.delete_outputs("done", dry_run=True)).through
        commands = [
            c.Redo(campaign="done", name="one", tasks=["0"]),
            c.DeleteOutputs(campaign="done", through=through, at_most=4, keep_unreplaced=True),
            c.DeleteOutputs(campaign="done", through=through + 10**6, superseded=True),
            c.Redo(campaign="done", name="all", revision=1, command=["new"]),
            c.ChangeCampaign(campaign="open", verb="close"),
        ]
        url, before = rig.site.url(rig.site.coordinator("c1")), len(await client.decisions())
        for number, command in enumerate(commands):
            tries = iter([f"{number:016}.{copy}" for copy in (1, 2, 3)])
            first = await client._post_to(f"{url}/v1/commands", c.Outcome, command, tries)
            for _ in range(2):
                again = await client._post_to(f"{url}/v1/commands", c.Outcome, command, tries)
                assert msgspec.structs.replace(again, message=first.message) == first
        assert len(await client.decisions()) == before + len(commands)


async def test_a_delete_that_is_cut_short_counts_what_both_copies_took(tmp_path, monkeypatch):
    def cut_short(outputs):
        monkeypatch.undo()
        ((number, tasks, sizes),) = outputs
        yield number, tasks[:2], sizes[:2]
        raise Unavailable("the lead is lost between two parts")

    async with small(tmp_path) as (_, client):
        agreed = await client.delete_outputs("done", dry_run=True)
        monkeypatch.setattr(superseding.deletion, "in_parts", cut_short)
        outcome = await client.delete_outputs("done", through=agreed.through)
        assert (outcome.tasks, outcome.freed_bytes) == (5, agreed.freed_bytes)


def test_the_oldest_answers_make_room_for_the_latest():
    known, large = people.People(), bytes(people.MAX_ANSWERS_BYTES // 2)
    for call in "abc":
        known.apply(Signed(0, "ann", "inventory scan", "", None, False, call, large))
    assert list(known.answers) == ["b", "c"]
    assert len(msgspec.msgpack.encode(known)) < people.MAX_ANSWERS_BYTES + 1_000


async def test_a_repeated_redo_is_no_second_decision(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        before, declare = len(await client.decisions()), superseding._declare

        async def deposed(*_):
            monkeypatch.setattr(superseding, "_declare", declare)
            raise Unavailable("the lead is lost between the redo's two steps")

        monkeypatch.setattr(superseding, "_declare", deposed)
        await client.command(c.Redo(campaign="done", name="fix", revision=1, command=["new"]))
        assert len(await client.decisions()) == before + 1


async def test_another_change_under_a_used_id_is_a_decision_of_its_own(tmp_path, monkeypatch):
    async with small(tmp_path) as (rig, client):
        held = lose_next(monkeypatch, client)
        await client.command(PAUSE)
        before, call = len(await client.decisions()), held[0][1][CALL_HEADER].partition(".")[0]
        redo = msgspec.json.encode(c.Redo(campaign="done", name="again", tasks=["0"]))
        assert await post(rig, redo, {CALL_HEADER: f"{call}.3"}) == 200
        assert len(await client.decisions()) == before + 1


async def test_a_plain_call_that_was_given_up_on_its_way_is_dropped(tmp_path):
    async with small(tmp_path) as (rig, client):
        body = msgspec.json.encode(PAUSE)
        reader, writer = await asyncio.open_connection("127.0.0.1", rig.site.coordinator("c1").port)
        writer.write(head(security.token(rig.site, "operator"), body) + body)
        writer.write_eof()
        await reader.read()
        writer.close()
        await client.status()
        assert (await client.campaign("reco")).state != "paused"
        assert await post(rig, body, {}) == 200
        assert (await client.campaign("reco")).state == "paused"


async def test_a_submission_that_was_given_up_on_its_way_is_dropped(tmp_path):
    async with small(tmp_path) as (rig, client):
        spec, files = campaign(tmp_path, "new")
        body = msgspec.json.encode(Submission(spec=spec, upload=await client.upload(files)))
        start = head(security.token(rig.site, "operator"), body).replace(b"commands", b"campaigns")
        reader, writer = await asyncio.open_connection("127.0.0.1", rig.site.coordinator("c1").port)
        writer.write(start[:-2] + f"{CALL_HEADER}: {'a' * 16}.1\r\n\r\n".encode() + body)
        writer.write_eof()
        await reader.read()
        writer.close()
        assert (await client.submit((spec, files))).submitted.outcome.changed


async def test_a_submission_waits_for_no_append_before_its_own(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        with monkeypatch.context() as patch:
            patch.delattr(Leader, "confirm")
            assert (await client.submit(campaign(tmp_path, "new"))).submitted.accepted


async def test_a_token_is_judged_again_once_the_body_has_come(tmp_path):
    async with small(tmp_path) as (rig, client):
        token, body = f"{security.PERSONAL_PREFIX}0123", msgspec.json.encode(PAUSE)
        await client.command(c.IssueToken(name="a", role="operator", sha256=security.digest(token)))
        reader, writer = await asyncio.open_connection("127.0.0.1", rig.site.coordinator("c1").port)
        writer.write(head(token, body))
        await client.status()
        await client.command(c.RevokeToken(name="a"))
        writer.write(body)
        assert b" 403 " in await reader.readline()
        writer.close()
        assert (await client.campaign("reco")).state != "paused"


async def test_a_submission_under_review_is_dropped_with_its_token(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        await client.issue_token("alice", "owner", tmp_path / "alice")
        reviews = []
        monkeypatch.setattr(Scheduler, "review", lambda _, spec, tasks, then: reviews.append(then))
        async with AsyncClient(tmp_path / "alice") as hers:
            submitting = asyncio.create_task(hers.submit(campaign(tmp_path, "hers")))
            await until(lambda: reviews)
            await client.command(c.RevokeToken(name="alice"))
            reviews[0](None)
            await client.command(PAUSE)  # for a step
            with pytest.raises(Exception, match="revoked"):
                await submitting
        assert "hers" not in [each.name for each in (await client.status()).campaigns]


@pytest.mark.parametrize(
    "path", ["campaigns/late/manifest", "story?file=/late", "cartridges", "campaigns/reco/failures"]
)
async def test_a_deposed_leader_gives_no_final_answer(tmp_path, monkeypatch, path):
    async def fenced(term, entry):
        monkeypatch.undo()
        raise Lost("another leads")

    async with small(tmp_path) as (rig, client):
        await client.command(PAUSE)
        monkeypatch.setattr(BaseTerm, "append", fenced)
        url = f"{rig.site.url(rig.site.coordinator('c1'))}/v1/{path}"
        with pytest.raises(Unavailable):
            await client._transport.request("GET", url, aiohttp.ClientResponse.read)


async def test_a_deposed_leader_does_not_deny_a_token_that_is_new_to_it(tmp_path, monkeypatch):
    async def fenced(term, entry):
        monkeypatch.undo()
        raise Lost("another leads")

    async with small(tmp_path) as (rig, _):
        token = {"Authorization": f"Bearer {security.PERSONAL_PREFIX}0123"}
        assert await post(rig, b"", token) == 403
        monkeypatch.setattr(BaseTerm, "append", fenced)
        assert await post(rig, b"", token) == 503


async def test_a_repeated_redo_says_that_it_has_no_claims(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Scheduler, "advance", lambda _: None)  # it lets no campaign in
        monkeypatch.setattr(Scheduler, "crowded_out", lambda *_: True)
        redo = c.Redo(campaign="done", name="again", tasks=["0"])
        for changed in True, False:
            outcome = await client.command(redo)
            assert outcome.changed == changed and "queued, with no claims" in outcome.message


async def test_a_repeated_delete_takes_nothing_more(tmp_path):
    async with small(tmp_path) as (_, client):
        await client.command(c.Redo(campaign="done", name="one", tasks=["0"]))
        through = (await client.delete_outputs("done", superseded=True, dry_run=True)).through
        assert (await client.delete_outputs("done", superseded=True, through=through)).tasks == 1
        await client.command(c.Redo(campaign="done", name="two", tasks=["1", "2"]))
        assert not (await client.delete_outputs("done", superseded=True, through=through)).changed
        assert (await client.delete_outputs("done", superseded=True)).tasks == 2


async def test_a_delete_takes_no_more_than_its_question_counted(tmp_path):
    def delete(agreed):
        with Client(rig.site) as blocking:
            campaigns._delete(blocking, "done", True, False, agreed, None)

    async with small(tmp_path) as (rig, client):
        await client.command(c.Redo(campaign="done", name="one", tasks=["0"]))
        agreed = await client.delete_outputs("done", superseded=True, dry_run=True)
        await client.command(c.Redo(campaign="done", name="two", tasks=["1", "2"]))
        with pytest.raises(Conflict, match="3 outputs, and not 1"):
            await asyncio.to_thread(delete, agreed)
        assert (await client.delete_outputs("done", superseded=True, dry_run=True)).tasks == 3


async def test_abandon_takes_no_more_than_its_question_counted(tmp_path, monkeypatch, hold):
    def confirm(question, yes):
        assert "1 task of reco" in question
        loop.call_soon_threadsafe(hold, 1)

    loop = asyncio.get_running_loop()
    monkeypatch.setattr(common, "confirm", confirm)
    async with small(tmp_path) as (rig, client):
        hold(0)
        abandon = c.ChangeTasks(campaign="reco", verb="abandon")
        with pytest.raises(Conflict, match="2 tasks, and not 1"):
            await asyncio.to_thread(sending.send, rig.site.folder, abandon, False, ask=True)
        assert (await client.campaign("reco")).held == 2


async def test_a_redo_that_waits_for_room_holds_up_no_other_command(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Scheduler, "advance", lambda _: None)  # it lets no campaign in
        monkeypatch.setattr(Scheduler, "crowded_out", lambda *_: False)
        redos = [c.Redo(campaign="done", name=f"fix{n}", tasks=[str(n)]) for n in range(2)]
        waiting = [asyncio.create_task(client.command(redo)) for redo in redos]
        async with asyncio.timeout(20):
            while (await client.delete_outputs("done", superseded=True, dry_run=True)).tasks < 2:
                await asyncio.sleep(0.05)
        assert not any(call.done() for call in waiting)
        monkeypatch.undo()
        await client.command(PAUSE)  # for a step of the core
        assert all(outcome.changed for outcome in await asyncio.gather(*waiting))


@pytest.mark.parametrize("meanwhile", ["retired", "cancelled"])
async def test_a_submit_is_not_refused_on_its_own_next_try(tmp_path, monkeypatch, meanwhile):
    async def change():
        if meanwhile == "cancelled":
            await client.command(c.ChangeCampaign(campaign="new", verb="cancel"))
        else:
            await client.retire_files((await client.manifest("done"))["inputs"][0].as_py())

    async with small(tmp_path) as (_, client):
        lose_next(monkeypatch, client, change)
        outcome = (await client.submit(campaign(tmp_path, "new"))).submitted.outcome
        assert (outcome.changed, outcome.tasks) == (True, 5)


async def test_nor_is_a_redo_that_has_been_cancelled_meanwhile(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        cancel = c.ChangeCampaign(campaign="fix", verb="cancel")
        lose_next(monkeypatch, client, lambda: client.command(cancel))
        assert (await client.command(c.Redo(campaign="done", name="fix", tasks=["0"]))).changed


async def test_the_kernel_gives_up_a_call_that_is_never_acknowledged(tmp_path, monkeypatch):
    def noting(*arguments):
        made = make(*arguments)
        limits_ms.add(made.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT))
        return made

    make, limits_ms = acks.make_socket, set()
    monkeypatch.setattr(acks, "make_socket", noting)
    async with small(tmp_path):
        assert 0 < max(limits_ms) < 60_000
