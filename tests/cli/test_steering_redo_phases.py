"""The leader dies after each write of a redo or a delete, and the next leader goes on."""

import contextlib
import os

import pytest

from carousel.client import Client
from carousel.errors import Unavailable
from carousel.protocol.commands import DeleteOutputs, Redo
from carousel.site.local import NodeDied
from tests.support.live_step_redos import BY_DATASET, removed
from tests.support.live_steps import NAMES, RUNS, lines, merged, parent, reco, start, step
from tests.support.sites import eventually

# The exit comes once the write is durable, and before anything has been answered or sent.
DIES_AFTER_EACH_WRITE = """
import os
from carousel.coordinator import batches
from carousel.coordinator.replica import Replica
from carousel.core.catalog import records as r
from carousel.core.outputs import deletion

WRITES = r.Signed, r.RevisionWithdrawn, r.Declared, r.StepRedone, r.DeleteEnded
to_entries, deletion.PART_OUTPUTS = batches.to_entries, 3

def before_append(batch, *rest):
    if any(isinstance(record, WRITES) for record in batch.records):
        Replica.note_durable = lambda *_: os._exit(9)
    return to_entries(batch, *rest)

batches.to_entries = before_append
"""
REDOS = {
    "a revision": Redo(campaign="reco", name="fix", revision=1, command=reco("new")),
    "a step's revision": Redo(campaign="merge", name="fix", revision=1),
    "a step's tasks": Redo(campaign="merge", name="fix", tasks=["0", "1"]),
    "the shared file": Redo(campaign="merge.shared", name="fix", tasks=["0"]),
}


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, RUNS)


def through_deaths(carousel, monkeypatch, command, repeats, has_ended) -> int:
    """Give the command, and restart the leader until `has_ended`. Return how often it died."""
    (carousel.folder / "sitecustomize.py").write_text(DIES_AFTER_EACH_WRITE)
    deaths = 0

    def restart():
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(carousel.folder), prepend=os.pathsep)
            carousel.local.start("c1")

    def goes_on():
        nonlocal deaths
        try:
            carousel.local.wait_ready()
            with Client(carousel.site, patience_s=0) as hasty, contextlib.suppress(Unavailable):
                if repeats or not deaths:
                    hasty.command(command)
                return deaths and has_ended(hasty)
        except NodeDied as death:
            assert "status 9" in str(death)
            deaths += 1
            restart()

    carousel.local.stop("c1")
    restart()
    eventually(goes_on, 90)
    carousel.local.kill("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    return deaths


@pytest.mark.parametrize("repeats", [True, False], ids=["the caller repeats", "the caller is gone"])
@pytest.mark.parametrize("redo", REDOS.values(), ids=REDOS)
def test_a_redo_makes_each_output_again_once(carousel, monkeypatch, redo, repeats):
    def made_again(client):
        rows = client.manifest("merge").to_pylist()
        return all(row["state"] == "committed" and row["attempt"] > last for row in rows)

    parent(carousel, "reco", intermediate=True, discard_unread=True)
    step(carousel, "merge", "reco", shared=["/a/a0"], **BY_DATASET)
    carousel("wait", "merge")
    removed(carousel, "reco")
    last = max(carousel.client.manifest("merge")["attempt"].to_pylist())
    assert through_deaths(carousel, monkeypatch, redo, repeats, made_again) >= 1 + bool(
        redo.revision
    )
    carousel("wait", "reco", "merge")
    word = "new" if redo.command else "good"
    assert lines(merged(carousel, "merge")) == sorted(["a0", "a0", *(f"{n} {word}" for n in NAMES)])
    assert len(carousel.client.manifest("merge", part="superseded")) == 2
    assert carousel.json("audit")["problems"] == []


def test_a_repeated_delete_takes_all_that_was_agreed_and_no_more(carousel, monkeypatch):
    parent(carousel, "reco")
    carousel("wait", "reco")
    through = carousel.client.delete_outputs("reco", dry_run=True).through
    carousel("redo", "reco", "--name", "later", "--task", 0, "--yes")
    carousel("wait", "reco")
    delete = DeleteOutputs(campaign="reco", through=through)
    assert through_deaths(carousel, monkeypatch, delete, True, lambda _: True) >= 3
    assert carousel.client.manifest("reco")["output"].to_pylist() == ["present"] + ["deleted"] * 7
