"""Another engine takes a campaign's tasks from a live cluster."""

import asyncio
import errno
import gzip
import json
import subprocess
import sys
from pathlib import Path
from signal import Signals

import pytest
from msgspec.structs import replace

from carousel.client import AsyncClient, Client
from carousel.errors import BadInput, Forbidden
from carousel.protocol.api import InventoryQuery
from carousel.site import init
from carousel.worker import writeback
from tests.support.batch_systems import until
from tests.support.clusters import Shell

FILES = 6
TEXTS = {f"f {n}.gz": f"b\n{n}\nb\n" for n in range(FILES)}
HOLDER = """
from carousel.client import Client
with Client("engine") as client, client.leases("{}", "lent") as leases:
    (lease,) = leases.take(1)
    print(lease.name, flush=True)
    input()
    print(lease.commit("late"))
"""


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("leases"))
    (shell.folder / "raw").mkdir()
    for name, text in TEXTS.items():
        (shell.folder / "raw" / name).write_bytes(gzip.compress(text.encode()))
    shell.init("--coordinators", 3, "--slots", 1, "--cap", "1MB", "--time-scale", 2_000)
    timers = replace(shell.site.cluster.timers, worker_grace_s=3)
    init.save(shell.site.folder, replace(shell.site.cluster, timers=timers))
    shell("bundle", "worker", "viewer", "--to", "engine")
    with shell.cluster() as shell.local, Client(shell.folder / "engine") as shell.engine:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def submit(carousel, name, keys="", inputs='datasets = "raw"', status=0):
    text = f'name = "{name}"\nexternal = true\n{keys}\n[inputs]\n{inputs}'
    (carousel.folder / "it.toml").write_text(text)
    return carousel("submit", "it.toml", status=status)


def outputs(carousel, name, file="receipt.json"):
    carousel("outputs", name, "--fetch", name, "--overwrite")
    return {path.parent.name: path.read_text() for path in carousel.folder.glob(f"{name}/*/{file}")}


def take(leases, count):
    taken = []
    while len(taken) < count:
        taken += leases.take(count - len(taken))
    return taken


def test_closing_sets_no_time_limit_on_a_commit_that_is_under_way(carousel, monkeypatch):
    """Here any limit that closing sets has passed at once."""
    wait = asyncio.wait
    monkeypatch.setattr(
        "asyncio.wait",
        lambda those, timeout=None, **more: wait(those, timeout=timeout and 0, **more),
    )
    submit(carousel, "patient")
    with carousel.engine.leases("patient") as leases:
        verdicts = [lease.commit_later(lease.name) for lease in take(leases, FILES)]
    assert [verdict.result(0) for verdict in verdicts] == [True] * FILES


def test_commits_that_nobody_waits_for_are_durable_once_the_leases_are_closed(carousel):
    submit(carousel, "later")
    with carousel.engine.leases("later") as leases:
        verdicts = [lease.commit_later(lease.name) for lease in take(leases, FILES)]
    assert [verdict.result(0) for verdict in verdicts] == [True] * FILES
    assert outputs(carousel, "later") == {str(n): f'"{n}"' for n in range(FILES)}


@pytest.mark.parametrize("call", ["flush", "check"])
def test_a_lease_whose_disk_has_lost_a_write_is_lent_again(carousel, monkeypatch, call):
    def refuse_once(path):
        monkeypatch.undo()
        raise OSError(errno.EIO, "Input/output error")

    submit(carousel, f"lost-{call}", "retries = 0", 'files = "*0.gz"')
    monkeypatch.setattr(writeback, call, refuse_once)
    leases = carousel.engine.leases(f"lost-{call}")
    assert [lease.commit(turn) for turn, lease in enumerate(leases)] == [False, True]
    assert outputs(carousel, f"lost-{call}") == {"0": "1"}


def test_leases_hold_no_slot_and_go_through_a_failover_a_step_a_redo_and_delivery(carousel):
    submit(carousel, "reco", 'destination.url = "delivered"')
    submit(carousel, "sum", inputs='outputs_of = "reco"\nfiles = "text"\ngroup_by = "all"')
    engine, lent = carousel.engine, carousel.folder / "lent"
    with engine.leases("reco", lent, at_most=4) as leases:
        held = take(leases, 4)
        assert not leases.take(timeout_s=0.3) and not leases.ended
        status = engine.status()
        assert [(it.name, it.busy) for it in status.pools if it.busy] == [("external:reco", 4)]
        carousel.local.stop(
            leader := next(c.name for c in status.coordinators if c.role == "leader")
        )
        for batch in ([held], leases.batches()):
            for lease in (lease for some in batch for lease in some):
                text = gzip.decompress(lease.input.read_bytes()).decode()
                assert (text, lease.dataset) == (TEXTS[Path(lease.names[0]).name], "raw")
                (lease.output / "text").write_text("1")
                assert lease.commit({"task": lease.name}, {"events": 7}) and lease.commit()
    carousel.local.start(leader)
    assert engine.counters("reco").sums == {"events": 7 * FILES}
    delivered = list(carousel.folder.glob("delivered/reco/*/receipt.json"))
    assert [json.loads(it.read_text()) for it in delivered] == [
        {"task": it.parent.name} for it in delivered
    ]
    assert len(delivered) == FILES and not list(lent.iterdir())

    def total():
        for lease in engine.leases("sum"):
            lease.commit(sum(int(path.read_text()) for path in lease.inputs))
        return list(outputs(carousel, "sum").values())

    assert total() == ["6"]
    carousel("redo", "reco", "--revision", 1, "--name", "again", "--yes")
    for lease in engine.leases("reco"):
        (lease.output / "text").write_text("10")
        assert lease.campaign == "again" and lease.commit()
    assert total() == ["60"]
    until(lambda: not carousel.staged())
    carousel("audit")


def test_a_lease_that_fails_or_runs_out_of_time_uses_a_retry_and_one_handed_back_none(carousel):
    submit(carousel, "slow", 'time_limit = "2 s"\nretries = 2', 'files = "*0.gz"')
    for _ in range(7):
        for lease in carousel.engine.leases("slow"):  # noqa: B007
            break
    with pytest.raises(BadInput, match="handed back"):
        lease.commit()
    with carousel.engine.leases("slow") as leases:
        leases.take()[0].fail("no conditions", "the database is down")
        (late,), (last,) = leases.take(), leases.take()
        assert late.lapsed and not late.input.exists() and not late.commit("late")
        with pytest.raises(BadInput, match="fit for JSON"):
            last.commit(object())
        assert last.commit("last")
    assert list(outputs(carousel, "slow").values()) == ['"last"']
    assert {it.cause for it in carousel.engine.failures("slow")} == {"no conditions", "time limit"}


@pytest.mark.parametrize("signal", ["SIGKILL", "SIGSTOP"])
def test_the_task_of_a_lost_holder_is_lent_again_and_one_commit_wins(carousel, signal):
    submit(carousel, signal, inputs='files = "*1.gz"')
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    command = [sys.executable, "-c", HOLDER.format(signal)]
    with subprocess.Popen(command, cwd=carousel.folder, **pipes) as holder:
        name = holder.stdout.readline().strip()
        holder.send_signal(Signals[signal])
        try:
            if signal == "SIGKILL":
                holder.wait()
            leases = carousel.engine.leases(signal, carousel.folder / "lent")
            assert [lease.commit("second") for lease in leases] == [True]
        finally:
            holder.send_signal(Signals.SIGCONT)
        assert holder.communicate("\n")[0] == ("False\n" if signal == "SIGSTOP" else "")
    assert outputs(carousel, signal) == {name: '"second"'}
    assert not list(carousel.folder.glob("lent/*"))


def test_a_pause_takes_back_the_leases_that_are_fetched_and_not_taken(carousel):
    submit(carousel, "paused")
    with carousel.engine.leases("paused", lent := carousel.folder / "lent") as leases:
        (lease,) = leases.take(1)
        assert lease.output.parents[1].stat().st_mode == lent.stat().st_mode
        until(lambda: len(list(lent.glob("*/*/in/0/*"))) == FILES)
        carousel("pause", "paused")
        assert lease.commit() and not leases.take(timeout_s=0.3)
        carousel("resume", "paused")
        assert [lease.commit() for lease in leases] == [True] * (FILES - 1)


def test_a_lease_of_several_inputs_cannot_commit_after_taking_only_the_first(carousel):
    first, second = carousel.engine.inventory(InventoryQuery(by="file"))["file"][:2]
    (carousel.folder / "pair.csv").write_text(f"task,file\na,{first}\na,{second}\n")
    submit(carousel, "two-inputs", inputs='tasks = "pair.csv"')
    for lease in carousel.engine.leases("two-inputs"):
        with pytest.raises(BadInput, match="only the first of 2 inputs"):
            lease.commit(lease.input.name)
        assert lease.commit([path.name for path in lease.inputs]) and not lease.columns
    assert carousel.engine.campaign("two-inputs").committed == 1


def test_a_lease_whose_files_have_no_byte_fails(carousel):
    submit(carousel, "no-byte", "retries = 0")
    with carousel.engine.leases("no-byte") as leases:
        (lease,) = take(leases, 1)
        (lease.output / "hits").touch()
        with pytest.raises(BadInput, match="allow_empty_output"):
            lease.commit()
    assert carousel.engine.campaign("no-byte").committed == 0
    carousel("cancel", "no-byte", "--yes")


def test_a_tables_dataset_is_the_leases_and_no_step_mixes_two(carousel):
    name = carousel.engine.inventory(InventoryQuery(by="file"))["file"][0]
    table = f"task,file,dataset\na,{name},signal\nb,{name},background\n"
    (carousel.folder / "kinds.csv").write_text(table)
    submit(carousel, "kinds", inputs='tasks = "kinds.csv"')
    leased = {lease.dataset for lease in carousel.engine.leases("kinds") if lease.commit("made")}
    assert leased == {"signal", "background"}
    for step, key in (("by-set", 'group_by = "dataset"'), ("by-two", "files_per_task = 2")):
        submit(carousel, step, inputs=f'outputs_of = "kinds"\n{key}')
        leases = carousel.engine.leases(step)
        read = sorted((it.dataset, it.names[0], len(it.names)) for it in leases if it.commit())
        assert [(it[0], it[1].split("/")[1], it[2]) for it in read] == [
            ("background", "b", 1),
            ("signal", "a", 1),
        ]
    submit(carousel, "mixed", inputs='outputs_of = "kinds"\ngroup_by = "all"')
    with carousel.engine.leases("mixed") as leases:
        (lease,) = leases.take(1)
        with pytest.raises(BadInput, match="no single dataset"):
            lease.commit(lease.dataset)
        assert lease.commit("made")


def test_a_run_of_failures_ends_no_loop_while_a_job_is_out(carousel, monkeypatch):
    monkeypatch.setattr("carousel.client.leases.BREAKER_PATIENCE_S", 0)
    name = carousel.engine.inventory(InventoryQuery(by="file"))["file"][0]
    rows = "".join(f"t{n},{name}\n" for n in range(12))
    (carousel.folder / "tasks.csv").write_text(f"task,file\n{rows}")
    submit(carousel, "sick", inputs='tasks = "tasks.csv"')
    with carousel.engine.leases("sick") as leases:
        *others, slow = sorted(take(leases, 12), key=lambda lease: lease.attempt)
        for lease in others:
            lease.fail("the site is down")
        until(lambda: carousel.engine.campaign("sick").why.limit == "breaker")
        while leases.take(timeout_s=1.5):
            pass
        assert not leases.ended and slow.commit()
    carousel("cancel", "sick", "--yes")


def test_a_run_of_failures_ends_no_loop_before_the_sound_task_is_tried(carousel, monkeypatch):
    monkeypatch.setattr("carousel.client.leases.BREAKER_PATIENCE_S", 0)
    name = carousel.engine.inventory(InventoryQuery(by="file"))["file"][0]
    rows = "".join(f"t{n},{name}\n" for n in range(12))
    (carousel.folder / "run.csv").write_text(f"task,file\n{rows}")
    submit(carousel, "run", inputs='tasks = "run.csv"')
    wait, waits = AsyncClient.wait, []

    async def counted(*given, **named):
        waits.append(await wait(*given, **named))
        return waits[-1]

    monkeypatch.setattr(AsyncClient, "wait", counted)
    with carousel.engine.leases("run", at_most=1) as leases:
        while carousel.engine.campaign("run").why.limit != "breaker":
            leases.take()[0].fail("truncated file")
        until(lambda: leases.ended or len(waits) > 1)
        assert not leases.ended and leases.take()[0].commit()
    carousel("cancel", "run", "--yes")


def test_mistakes_are_refused_and_an_unattended_campaign_says_what_it_waits_for(carousel):
    assert "`cores` has no meaning" in submit(carousel, "idle", "cores = 2", status=2)
    assert "not both" in submit(carousel, "idle", 'script = "true"', status=2)
    (carousel.folder / "plan.toml").write_text('name="p"\nexternal=true\ninputs.datasets="raw"')
    assert carousel.json("plan", "plan.toml")["tasks"] == FILES
    submit(carousel, "idle")
    until(lambda: "client.leases('idle')" in carousel.engine.campaign("idle").why.message)
    assert "cannot change" in carousel("amend", "idle", "--script", "true", status=2)
    carousel("cancel", "idle", "--yes")
    assert not list(carousel.engine.leases("idle"))
    carousel("submit", carousel.campaign("plain", ["date", ">", "x"], {"files": "*2.gz"}))
    with pytest.raises(BadInput, match="runs on workers"):
        carousel.engine.leases("plain")
    carousel("bundle", "viewer", "--to", "viewer")
    with Client(carousel.folder / "viewer") as viewer, pytest.raises(Forbidden, match="bundle"):
        viewer.leases("idle")
