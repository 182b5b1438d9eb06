"""Promise 3 across nodes, and the barrier behind promise 1."""

import pytest

from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import SplitChosen
from carousel.core.peers.shares import options
from carousel.core.views import peers
from carousel.errors import Conflict
from carousel.protocol.commands import ChangeCampaign, ChangeNode, ChangeTasks
from carousel.protocol.storage import BarrierPassed, Complaints, SetShare, Silence, StorageHello
from tests.support.core import GRACE_S, Harness, inventory
from tests.support.expected_failures import known


def shares(core: Harness) -> list[int]:
    return [node.share_bytes for node in core.catalog.site.nodes]


def test_a_new_node_gets_only_what_the_others_have_confirmed_giving_up():
    core = Harness()
    core.on_disk["s1"], core.deaf = 280, {"s2"}
    core.join("s4")
    assert shares(core) == [280, 300, 225, 95]
    core.on_disk["s1"], core.deaf = 0, set()
    core.join("s2")
    core.wait(GRACE_S)
    assert shares(core) == [225] * 4
    assert [node.usable_bytes for node in core.context.nodes] == [225] * 4


def test_a_written_off_node_keeps_its_share_until_its_disk_is_declared_destroyed():
    core = Harness()
    assert isinstance(core.command(ChangeNode(node="s3", verb="destroyed")), Conflict)
    core.leave("s3")
    core.wait(GRACE_S)
    assert core.catalog.site.nodes[2].standing == "written_off"
    assert shares(core) == [300, 300, 300]
    core.command(ChangeNode(node="s3", verb="destroyed"))
    assert shares(core) == [450, 450, 0]
    assert [node.output_limit_bytes for node in core.context.nodes] == [100, 100, 0]


def test_a_node_that_returns_within_its_grace_is_not_written_off():
    core = Harness()
    core.leave("s3")
    core.wait(GRACE_S - 1)
    core.join("s3")
    core.leave("s3")
    core.wait(GRACE_S - 1)
    assert core.catalog.site.nodes[2].standing == "good"


def test_a_hello_overtaken_by_a_newer_connection_is_ignored():
    core = Harness()
    core.peers += 1
    late = core.peers
    core.join("s1", incarnation=2)
    core.engine.receive(0, late, [StorageHello("s1", "url/s1", 1, 600, 0, b"", [], 0, 100)])
    assert core.engine.step(0).drops == [late]
    assert core.catalog.site.nodes[0].incarnation == 2


def test_a_submission_claims_at_once_but_is_answered_only_after_every_barrier():
    core = Harness()
    core.deaf = {"s2"}
    assert core.submit("reco", [[0]]) is None
    campaign, request = core.catalog.campaigns[0], core.requests
    assert core.catalog.files.claims[0] == 1
    assert not campaign.may_run
    core.deaf = set()
    core.join("s2")
    assert core.replies[request].changed
    assert campaign.may_run


@pytest.mark.parametrize("noticed_s", [1, 3, 10])
@pytest.mark.parametrize("finding", [("worker", Complaints(["s2"])), ("s2", Silence())])
def test_the_time_that_a_node_took_to_be_noticed_counts_towards_the_wait(finding, noticed_s):
    core = Harness()
    core.deaf = {"s2"}
    core.submit("reco", [[0]])
    core.wait(noticed_s)
    core.say(*finding)
    if (left_s := core.context.durations.fence_s - noticed_s) > 0:
        core.wait(left_s - 0.5)
        assert core.requests not in core.replies
        core.wait(0.5)
    assert core.catalog.site.nodes[1].deletes_written_off_at == core.now
    assert core.requests in core.replies


@known("journal/bugs/slow-node-is-noticed-late.md")
def test_a_submission_waits_no_longer_for_a_node_that_has_yet_to_be_noticed():
    core = Harness()
    core.deaf = {"s2"}
    core.submit("reco", [[0]])
    core.wait(core.context.durations.fence_s)
    assert core.requests in core.replies


def test_a_retry_waits_for_an_absent_node_until_it_is_written_off():
    core = Harness()
    core.submit("reco", [[0]])
    core.command(ChangeTasks(campaign="reco", verb="defer"), [0])
    core.leave("s3")
    assert core.command(ChangeTasks(campaign="reco", verb="retry")) is None
    core.wait(GRACE_S)
    assert core.replies[core.requests].tasks == 1


def test_a_barrier_from_before_a_suspension_does_not_settle_the_return():
    core = Harness()
    core.deaf = {"s2"}
    core.submit("reco", [[0]])
    first_barrier = [message for peer, message in core.sent if peer == core.peer["s2"]][-1]
    core.command(ChangeCampaign(campaign="reco", verb="suspend"))
    core.command(ChangeCampaign(campaign="reco", verb="resume"))
    core.say("s2", BarrierPassed(first_barrier.token, 0))
    assert not core.catalog.campaigns[0].may_run


def test_the_last_two_nodes_cannot_be_drained():
    core = Harness()
    assert core.command(ChangeNode(node="s1", verb="drain")).changed
    assert isinstance(core.command(ChangeNode(node="s2", verb="drain")), Conflict)
    assert shares(core) == [0, 450, 450]


def test_a_plan_may_give_one_node_room_for_a_file_that_an_even_split_would_not_hold():
    core = Harness()
    large = inventory(2, first=50).drop_columns("size").append_column("size", [[400, 5_000]])
    core.engine.add_files(0, 0, ("large", FileBatch(large)))
    core.settle()
    assert shares(core) == [300, 300, 300]
    context = core.engine.context
    split = options(context.settings, core.catalog, {})[0][1]
    context.record(SplitChosen(context.now, split))
    core.settle()
    assert shares(core) == [600, 150, 150]


def test_a_share_that_was_lowered_is_not_used_again_until_the_node_has_confirmed_its_return():
    core = Harness()
    context, core.deaf = core.engine.context, {"s2"}
    for split in {"s1": 500, "s2": 100, "s3": 300}, {"s1": 300, "s2": 300, "s3": 300}:
        context.record(SplitChosen(context.now, split))
        core.settle()
        assert context.nodes[1].usable_bytes == 100
    core.deaf = set()
    core.join("s2")
    assert context.nodes[1].usable_bytes == 300


def test_of_two_processes_with_one_name_the_older_keeps_the_link_and_an_alarm_says_so():
    core = Harness()

    def refused(incarnation: int) -> bool:
        core.join("s1", incarnation)
        return core.context.nodes[0].peer != core.peer["s1"]

    def alarmed() -> bool:
        return any(alarm.kind == "node_runs_twice" for alarm in peers.alarms(core.context, []))

    assert not refused(2)  # it may be a restart
    assert not refused(1) and not alarmed()
    older = core.peer["s1"]
    assert refused(2) and refused(2) and alarmed()
    assert (core.context.nodes[0].peer, core.catalog.site.nodes[0].incarnation) == (older, 1)
    core.engine.gone(core.now, older)
    assert not refused(2) and not refused(2)
    core.wait(GRACE_S)
    assert not alarmed()
    assert not refused(1) and refused(2)
    assert not refused(3)


def test_a_twin_that_comes_while_the_node_has_no_link_gives_way():
    core = Harness()
    core.leave("s1")
    for incarnation in 2, 1, 2:
        core.join("s1", incarnation)
    assert core.catalog.site.nodes[0].incarnation == 1


def gets_in(core: Harness, url: str, incarnation: int) -> bool:
    core.connect("s1", StorageHello("s1", url, incarnation, 600, 0, b"", [], 0, 100))
    return core.context.nodes[0].peer == core.peer["s1"]


def with_a_refused_twin() -> Harness:
    core = Harness()
    if not (gets_in(core, "twin", 2) and gets_in(core, "url/s1", 1)) or gets_in(core, "twin", 2):
        pytest.fail("the twin is not refused")
    return core


@pytest.mark.parametrize("twin_is_first", [True, False])
def test_a_refused_twin_does_not_keep_a_node_out_that_restarts(twin_is_first):
    core = with_a_refused_twin()
    for incarnation in 3, 4:
        core.engine.gone(core.now, core.context.nodes[0].peer)
        core.wait(1)
        assert not twin_is_first or not gets_in(core, "twin", 2)
        alarms = peers.alarms(core.context, [])
        assert not any("older process, at twin" in alarm.message for alarm in alarms)
        assert gets_in(core, "url/s1", incarnation)
        assert not gets_in(core, "twin", 2)


def test_a_refused_twin_does_not_keep_a_node_out_that_restarts_under_a_new_leader(monkeypatch):
    catalog = with_a_refused_twin().catalog
    monkeypatch.setattr(Harness, "join", lambda *_: None)  # the twin is the first to come
    core = Harness(catalog, epoch=2)
    for url, incarnation in ("twin", 2), ("url/s1", 3), ("twin", 2):
        gets_in(core, url, incarnation)
    assert gets_in(core, "url/s1", 3)


def test_a_twin_that_has_become_the_node_keeps_the_name_when_the_old_machine_comes_back():
    core = with_a_refused_twin()
    core.engine.gone(core.now, core.context.nodes[0].peer)
    core.command(ChangeNode(node="s1", verb="destroyed"))
    assert gets_in(core, "twin", 2)
    assert gets_in(core, "url/s1", 3) and gets_in(core, "twin", 2)
    assert not gets_in(core, "url/s1", 3)


@pytest.mark.parametrize("incarnation", [2, 3], ids=["running", "restarted"])
def test_a_twin_gets_no_share_that_the_older_disk_may_hold(incarnation):
    core = with_a_refused_twin()
    core.engine.gone(core.now, core.context.nodes[0].peer)
    for seconds in 5, 2 * GRACE_S:
        core.wait(seconds)
        assert not gets_in(core, "twin", incarnation)
    (alarm,) = (it for it in peers.alarms(core.context, []) if it.kind == "node_runs_twice")
    assert "carousel node destroyed s1" in alarm.message
    core.command(ChangeNode(node="s1", verb="destroyed"))
    assert gets_in(core, "twin", incarnation) and shares(core) == [300, 300, 300]


@pytest.mark.parametrize("new_leader", [False, True])
@pytest.mark.parametrize("away_s", [None, 5, 2 * GRACE_S])
def test_a_new_disk_at_a_new_address_does_not_pass_for_a_move(away_s, new_leader, monkeypatch):
    core = Harness()
    core.submit("reco", [[0]])
    if away_s:
        core.leave("s1")
        core.wait(away_s)
    if new_leader:
        monkeypatch.setattr(Harness, "join", lambda *_: None)
        core = Harness(core.catalog, epoch=2)
    assert not gets_in(core, "twin", 2)
    (alarm,) = (it for it in peers.alarms(core.context, []) if it.kind == "node_runs_twice")
    assert "at twin" in alarm.message and "carousel node destroyed s1" in alarm.message
    if (older := core.context.nodes[0].peer) is not None:
        core.engine.gone(core.now, older)
    core.command(ChangeNode(node="s1", verb="destroyed"))
    assert gets_in(core, "twin", 2)


def folder_of_s1(core: Harness, url: str, incarnation: int) -> StorageHello:
    """Return the hello with which its folder, as it is now, would start at that address."""
    orders = [it for peer, it in core.sent if peer == core.peer["s1"] and isinstance(it, SetShare)]
    told = orders[-1].share_bytes, orders[-1].sharing, "", 0, orders[-1].joining
    return StorageHello("s1", url, incarnation, 600, 0, b"", [], 0, 100, *told)


def test_a_node_may_move_with_its_disk_or_get_a_new_one_where_it_is():
    core = Harness()
    core.submit("reco", [[0]])
    for incarnation, url in enumerate(["moved", "url/s1", "moved"], 2):
        hello = folder_of_s1(core, url, incarnation)
        core.leave("s1")
        core.connect("s1", hello)
        assert core.catalog.site.nodes[0].url == url
    core.leave("s1")
    assert gets_in(core, "moved", 9) and shares(core) == [300, 300, 300]


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_copy_of_an_absent_nodes_folder_does_not_pass_for_a_move(new_leader, monkeypatch):
    core = Harness()
    core.submit("reco", [[0]])
    copy = folder_of_s1(core, "copy", 3)  # while it is stopped, or the copy would not even start
    core.leave("s1")
    core.join("s1", 2)
    core.say("s1", Silence())
    if new_leader:
        monkeypatch.setattr(Harness, "join", lambda *_: None)
        core = Harness(core.catalog, epoch=2)
    core.connect("s1", copy)
    assert core.catalog.site.nodes[0].url != "copy"


def test_a_folder_that_a_move_left_behind_does_not_pass_for_a_move_back():
    core = Harness()
    core.submit("reco", [[0]])
    for hello in folder_of_s1(core, "moved", 2), folder_of_s1(core, "url/s1", 3):
        core.leave("s1")
        core.connect("s1", hello)
        assert core.catalog.site.nodes[0].url == "moved"
