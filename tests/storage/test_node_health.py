"""What a caller makes of late calls and of probes."""

import asyncio

import pytest

from carousel.errors import Forbidden, Unavailable
from carousel.protocol.storage import Address, Complaints, Directory
from carousel.transfer import node_health as module
from carousel.transfer.channel import Distrusted
from carousel.transfer.node_health import NodeHealthMonitor
from carousel.transfer.race import LEAST_PATIENCE_S
from tests.support.expected_failures import known, need

NAMES = ["s1", "s2", "s3", "s4", "s5"]


class Rig:
    """The test makes the ticks, and each node's probes take so many of them."""

    def __init__(self, doubted=(), failure=Unavailable):
        self.failure = failure
        self.ticks, self.took, self.probed, self.changes = 0, dict.fromkeys(NAMES, 0), [], []
        self.loses, self.raced = dict.fromkeys(NAMES, False), []
        self.node_health = node_health = NodeHealthMonitor(self.probe, self.race)
        node_health.watchers.append(
            lambda: self.changes.append((self.ticks, node_health.complaints.nodes))
        )
        node_health.hear(
            Directory([Address(n, n, 1, True, True, False, n in doubted) for n in NAMES])
        )

    async def probe(self, name):
        self.probed.append(name)
        if self.took[name] is None:
            raise self.failure("refused")
        due = self.ticks + self.took[name]
        while self.ticks < due:
            await asyncio.sleep(0)

    async def race(self, name, others):
        self.raced.append((name, others))
        return self.loses[name]

    async def run(self, ticks):
        for _ in range(ticks):
            self.ticks += 1
            self.node_health._tick()
            for _ in range(3):
                await asyncio.sleep(0)

    def silent(self):
        return [node.name for node in self.node_health.view().nodes if node.silent]


@pytest.fixture(autouse=True)
def no_timer(monkeypatch):
    monkeypatch.setattr(NodeHealthMonitor, "_keep_ticking", lambda _: None)


async def test_calls_that_end_in_time_cost_no_probe():
    rig = Rig()
    for _ in range(20):
        rig.node_health.watch("s1", lambda began=rig.ticks: rig.ticks > began)
        await rig.run(1)
    assert not rig.probed


@pytest.mark.parametrize("failure", [Unavailable, Forbidden, Distrusted])
async def test_a_complaint_says_whether_a_token_or_certificate_is_its_cause(failure):
    rig = Rig(NAMES, failure)
    rig.took = dict.fromkeys(NAMES)
    await rig.run(10)
    assert rig.node_health.complaints == Complaints(NAMES, distrust=failure is not Unavailable)
    rig.took = dict.fromkeys(NAMES, 0)
    await rig.run(10)
    assert rig.node_health.complaints == Complaints([])


async def test_a_long_transfer_from_a_sound_node_is_no_fault():
    rig = Rig()
    rig.node_health.watch("s1", lambda: False)
    await rig.run(60)
    assert not rig.changes and len(rig.probed) <= 60 / module.SOUND_GAP_TICKS


@pytest.mark.parametrize("took", [10**6, 4, None], ids=["hung", "slow", "refusing"])
async def test_a_bad_node_is_faulted_within_two_seconds_and_cleared_when_it_is_well(took):
    rig = Rig()
    rig.took["s2"] = took
    rig.node_health.watch("s2", lambda: rig.ticks > 8)
    await rig.run(40)
    ((at, nodes),) = rig.changes
    assert nodes == rig.silent() == ["s2"] and at * module.TICK_S <= 2
    rig.took["s2"] = 0
    await rig.run(8)
    assert not rig.silent()
    rig.node_health.close()


async def test_nodes_that_are_all_slow_alike_stay_in_use():
    rig = Rig(doubted=NAMES)
    rig.took = dict.fromkeys(NAMES, 6)
    await rig.run(200)
    assert not rig.changes
    rig.node_health.close()


async def test_a_caller_that_reaches_no_node_says_so_and_avoids_none():
    rig = Rig()
    rig.took = dict.fromkeys(NAMES)
    for name in NAMES[:3]:
        rig.node_health.worry(name)
    await rig.run(20)
    assert len(rig.node_health.complaints.nodes) >= 3 and not rig.silent()


async def test_a_patrol_finds_a_bad_node_that_nobody_calls():
    rig = Rig()
    rig.node_health.patrols, rig.took["s4"] = True, None
    await rig.run(len(NAMES) * module.PATROL_TICKS + module.MISSES_TO_FAULT + 1)
    assert rig.silent() == ["s4"]


async def test_a_caller_says_that_its_own_disk_hangs_and_blames_no_node():
    rig, thawed = Rig(), asyncio.Event()
    rig.node_health.probe_own_disk = thawed.wait
    await rig.run(module.MOST_PATIENCE_TICKS)
    assert not rig.changes
    await rig.run(2 * module.MISSES_TO_FAULT)
    assert rig.node_health.complaints == Complaints([], own_disk=True) and not rig.probed
    thawed.set()
    await rig.run(8)
    assert rig.node_health.complaints == Complaints([])


def stuttering(rig, period_ticks=4, stall_ticks=4):
    async def probe():
        period, phase = divmod(rig.ticks, period_ticks)
        while phase < stall_ticks and rig.ticks < period * period_ticks + stall_ticks:
            await asyncio.sleep(0)

    return probe


async def test_a_tape_service_says_that_its_own_disk_stalls_for_a_second_at_a_time():
    rig = Rig()
    rig.node_health.patrols, rig.node_health.probe_own_disk = True, stuttering(rig)
    await rig.run(240)
    ((at, _),) = rig.changes
    assert rig.node_health.complaints.own_disk and at * module.TICK_S <= 10
    rig.node_health.probe_own_disk = stuttering(rig, stall_ticks=0)
    await rig.run(module.STUTTER_TICKS)
    rig.node_health.close()
    assert not rig.node_health.complaints.own_disk


@pytest.mark.parametrize(
    ("patrols", "period_ticks", "nodes_ticks"),
    [(True, 8, 0), (True, 4, 2), (False, 4, 0)],
    ids=["half of the time", "all disks alike", "a worker's scratch"],
)
async def test_other_stutters_are_no_fault(patrols, period_ticks, nodes_ticks):
    rig = Rig()
    rig.took = dict.fromkeys(NAMES, nodes_ticks)
    rig.node_health.patrols, rig.node_health.probe_own_disk = patrols, stuttering(rig, period_ticks)
    await rig.run(240)
    rig.node_health.close()
    assert not rig.changes


async def test_a_patrol_that_most_nodes_do_not_answer_says_so_soon_and_avoids_none():
    rig = Rig(doubted=NAMES)
    rig.node_health.patrols, rig.took = True, dict.fromkeys(NAMES, 10**6)
    await rig.run(module.CUT_OFF_TICKS + 2)
    assert rig.node_health.complaints.nodes == list(NAMES) and not rig.silent()
    rig.node_health.close()


async def test_a_late_node_that_passes_its_probes_is_faulted_for_as_long_as_it_loses_races():
    rig = Rig()
    rig.loses["s2"] = True
    rig.node_health.watch("s2", lambda: rig.ticks > 3)
    await rig.run(200)
    assert [nodes for _, nodes in rig.changes] == [rig.silent()] == [["s2"]]
    assert all(name == "s2" and name not in others for name, others in rig.raced)
    rig.loses["s2"] = False
    await rig.run(module.RACE_GAP_TICKS.first_s + 4)
    assert not rig.silent()


@known("journal/bugs/slow-node-is-noticed-late.md")
async def test_a_slow_node_that_passes_its_probes_is_faulted_within_two_seconds(monkeypatch):
    async def soonest_loss(rig, name, others):
        due = rig.ticks + LEAST_PATIENCE_S / module.TICK_S
        while rig.ticks < due:
            await asyncio.sleep(0)
        return True

    monkeypatch.setattr(Rig, "race", soonest_loss)
    rig = Rig()
    rig.node_health.watch("s2", lambda: False)
    await rig.run(40)
    rig.node_health.close()
    need(rig.silent() == ["s2"])
    assert rig.changes[0][0] * module.TICK_S <= 2


@pytest.mark.parametrize("outcomes", [[None], [False], [True, True, False], [True, None]])
async def test_a_late_node_that_is_busy_or_loses_only_now_and_then_stays_in_use(outcomes):
    rig = Rig()
    rig.node_health.watch("s2", lambda: False)
    for _ in range(400):
        rig.loses["s2"] = outcomes[len(rig.raced) % len(outcomes)]
        await rig.run(1)
    assert rig.raced and not rig.changes


async def test_a_node_that_is_always_late_and_runs_well_is_raced_ever_less():
    rig = Rig()
    rig.node_health.watch("s2", lambda: False)
    await rig.run(10 * module.RACE_GAP_TICKS.last_s)
    assert len(rig.raced) < 15


@pytest.mark.parametrize("patrols", [False, True])
async def test_only_a_patrol_races_a_node_on_the_word_of_others(patrols):
    rig = Rig(doubted=["s2"])
    rig.node_health.patrols, rig.loses["s2"] = patrols, True
    await rig.run(10)
    assert rig.silent() == ["s2"] * patrols


async def test_a_slow_rack_is_still_used_if_only_one_other_is_left():
    rig = Rig()
    racks = zip(NAMES, "aabbb", strict=True)
    nodes = [Address(name, name, 1, True, True, False, True, False, rack) for name, rack in racks]
    rig.node_health.hear(Directory(nodes))
    rig.took |= {"s1": 30, "s2": 30}
    await rig.run(20)
    assert rig.node_health.complaints == Complaints(["s1", "s2"]) and not rig.silent()
    rig.node_health.close()
