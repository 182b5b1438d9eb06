"""What fixes have left open. Each test says what should hold, and is expected to fail."""

from dataclasses import replace

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch
from carousel.core.outputs import deletion
from carousel.protocol.commands import DeleteOutputs, SetGroup
from carousel.protocol.storage import ROW_BYTES
from tests.support.expected_failures import known, need
from tests.support.live_steps import RUNS, parent, start, writing
from tests.support.productions import Works
from tests.support.scheduler import FILE_BYTES, Site, each, tidy


@known("an absent node's old share counts against a cap that has been lowered")
def test_files_are_read_under_a_lowered_cap_while_an_empty_node_is_away():
    site = Site(tidy(20), shares=(10, 10, 10))
    site.nodes.storage["s1"].kill(site.now)
    settings = site.nodes.settings
    site.nodes.settings = lambda *given: replace(settings(*given), cap_bytes=10 * FILE_BYTES)
    site.fail_over()
    site.offer("reco", each(range(20)))
    site.wait(20_000)
    need(site.catalog.campaigns)
    assert site.status("reco").committed == 20


@known("a paused step keeps its claims, though its reading makes no output go")
def test_another_owners_paused_step_does_not_stop_a_production():
    site = Works(200)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 100
    site.fail_over()
    site.head("reco")
    site.step("peek", "reco")
    site.tell("peek", "pause")
    site.step("merge", "reco")
    for number, owner in enumerate(("alice", "bob", "alice")):
        site.engine.context.record(r.OwnerChanged(site.now, number, owner))
    need(site.amend("reco", intermediate=True).changed)
    site.wait(20_000)
    need(site.status("merge").committed)
    assert site.status("reco").committed == 200


@known("outputs that only another group's step keeps count for the group that made them")
def test_another_groups_paused_step_does_not_keep_a_production_at_its_limit():
    site = Works(30, pools={"grid": (1, 2)})
    site.command(SetGroup(name="production", output_bytes=20 * (1 + ROW_BYTES)))
    site.head("reco", group="production")
    site.step("peek", "reco")
    site.tell("peek", "pause")
    site.wait(5_000)
    done = np.flatnonzero(site.catalog.campaign("reco").state == r.TaskState.COMMITTED)
    need(15 <= len(done) < 30 and "peek" in site.status("reco").why.message)
    deletion.delete(site.engine.context, DeleteOutputs(campaign="reco"), [(0, done, done * 0)])
    site.wait(5_000)
    assert site.status("reco").committed == 30


@known("the shelf is made again at each start: journal/sealing.md")
def test_a_restart_does_not_read_the_task_lists_of_ended_campaigns():
    site, read = Site(tidy(10)), []
    site.submit("done", each(range(10)))
    site.until(lambda: site.catalog.campaign("done").ended)
    blob, tasks = site.catalog.campaigns[0].facts.declared.blob, site.catalog.campaigns[0].tasks
    facts, pages = snapshot.take(site.catalog, whole=True)

    def load(name):
        read.append(name)
        return tasks if name == blob else FileBatch(tidy(10))

    need(snapshot.restore(facts, pages.items(), load).campaign("done").ended)
    assert blob not in read


@known("only campaigns that are alone and final are sealed: journal/sealing.md")
@pytest.mark.parametrize("name", ["merge", "reco", "redone", "given-up"])
def test_an_ended_campaign_leaves_memory(name):
    site = Works()
    site.head("plain")
    site.head("reco")
    site.step("merge", "reco")
    site.head("redone")
    site.head("given-up")
    site.tell("given-up", "abandon", np.array([0], np.int32))
    site.settle()
    site.redo("redone", [1])
    site.settle()
    need(site.catalog.campaign("plain").sealed and site.catalog.campaign(name).ended)
    assert site.catalog.campaign(name).sealed


@known("a restore names the redos that it loses, and cannot replay them")
def test_an_output_that_a_redo_has_superseded_does_not_stand_after_a_restore(tmp_path):
    for carousel in start(tmp_path, RUNS):
        parent(carousel, "reco", writing("bad", "out"))
        carousel("wait", "reco")
        carousel("backup", "old.tar")
        carousel("redo", "reco", "--task", 0, "--name", "fix", "--yes", "--", *writing("ok", "out"))
        carousel("wait", "fix")
        carousel.local.stop("c1")
        carousel("restore", "old.tar", "--name", "c1", "--yes")
        carousel.local.start("c1")
        carousel.local.wait_ready()
        row = carousel.client.campaign("reco")
    assert row.redone == 1 or row.committed < row.tasks
