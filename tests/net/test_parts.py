"""More than a frame holds, or than a link may have waiting, gets through in parts."""

from types import SimpleNamespace

import numpy as np
import pytest

from carousel.coordinator import leader as leading
from carousel.net import wire
from carousel.protocol import listing
from carousel.protocol.storage import StorageHello
from carousel.protocol.worker import Assign, Input, OutputFile, Report, Verdicts
from carousel.transfer.client import Stored
from carousel.worker.job import Output
from tests.support.links import cut_off, relay, relaying_leader, workers
from tests.support.payloads import attempt
from tests.support.puppets import Puppet, assign, make_worker, told
from tests.support.sites import fake_leader, make_site, running, until

FILES = [OutputFile(f"{n:05}" * 100, 1, bytes(32)) for n in range(2_000)]  # a megabyte of names


@pytest.fixture
def trio(tmp_path):
    return make_site(tmp_path / "trio", coordinators=3)


class Prolific(Puppet):
    async def run(self, job, storage):
        await super().run(job, storage)
        return Output(Stored(1, b"sum", FILES, []), self._store_again, lambda: None)


async def test_a_worker_hands_in_all_that_it_kept_through_an_outage(site):
    puppet, numbers = Prolific(), range(1, 131)
    worker = make_worker(site, puppet, slots=len(numbers))
    async with running(worker.run()):
        async with fake_leader(site) as leader:
            await assign(leader, *numbers)
            await until(lambda: len(puppet.started) == len(numbers))
        await until(lambda: not worker._link.connected)
        puppet.finish(*numbers)
        await until(lambda: len(worker._kept) == len(numbers))
        async with fake_leader(site, epoch=2) as leader:
            offered = []
            while len(offered) < len(numbers):
                results = [each.attempt for each in await until(lambda: told(leader, "results"))]
                leader.heard.clear()
                leader.broadcast(Verdicts(accepted=results))
                offered += results
            await until(lambda: worker.idle)
    assert offered == list(numbers)


async def test_a_relay_carries_as_much_as_its_workers_own_links_would(trio, tmp_path, monkeypatch):
    monkeypatch.setattr(wire, "MAX_FRAME_BYTES", 3 * 2**20)
    monkeypatch.setattr(wire, "MAX_QUEUED_BYTES", 2 * 2**20)
    monkeypatch.setattr("carousel.net.relay.GATHER_S", 0.5)
    monkeypatch.setattr("carousel.net.relay.FEW_WORKERS", 0)
    large, far = [2**41] * 100_000, cut_off(trio, tmp_path / "far", "c1")
    async with relaying_leader(trio) as leader, workers(far, 6) as team, relay(trio):
        await until(lambda: len(leader.peers) == 6)
        await until(lambda: all(worker.link.connected for worker in team))
        peers = set(leader.peers)
        leader.broadcast(Verdicts(large))
        for worker in team:
            worker.link.send(Report(large))
        await until(lambda: len(leader.of(Report)) == sum(len(w.heard) for w in team) == 6)
        assert set(leader.peers) == peers


@pytest.mark.parametrize("by_relay", [False, True], ids=["direct", "relayed"])
async def test_a_worker_may_be_given_more_names_at_once_than_its_link_may_lag(
    trio, tmp_path, monkeypatch, by_relay
):
    monkeypatch.setattr(wire, "MAX_QUEUED_BYTES", 2**20)
    wide = Assign([attempt(1, *[Input(0, 0, "s1", 1, path="x" * 4_096)] * 100)])
    view = cut_off(trio, tmp_path / "far", "c1" if by_relay else "c2")
    async with (
        relaying_leader(trio) as leader,
        workers(view, 6 if by_relay else 1) as team,
        relay(trio),
    ):
        await until(lambda: len(leader.peers) == len(team))
        await until(lambda: all(worker.link.connected for worker in team))
        peers = set(leader.peers)
        for _ in range(10):
            leader.broadcast(wide)
        await until(lambda: all(len(x.heard) == 10 for x in team) or set(leader.peers) != peers)
        assert set(leader.peers) == peers


def test_attempts_with_many_inputs_are_assigned_in_several_messages(monkeypatch):
    monkeypatch.setattr(leading, "_add_names", lambda *_: None)
    attempts, sent = [attempt(number) for number in range(40)], []
    for each in attempts:
        each.inputs = [Input(0, 0, "s1", 1, path="x" * 4_096)] * 1_000
    hub = SimpleNamespace(send=lambda peer, message: sent.append(message))
    leading.Leader._send(SimpleNamespace(catalog=None, hub=hub), [(1, Assign(attempts))])
    assert [each for message in sent for each in message.attempts] == attempts
    assert max(len(wire._encode(message)) for message in sent) < wire.MAX_FRAME_BYTES / 2


def test_a_storage_nodes_listing_fits_the_frames_and_does_not_count_as_falling_behind():
    hello, outbox = StorageHello("s1", "", 1, 0, 0, b"", [], 0, 0), wire.Outbox(None)
    rows = np.zeros(wire.MAX_QUEUED_BYTES // listing.LISTED_ROW.itemsize + 1, listing.LISTED_ROW)
    for message in (hello, *listing.paged(hello, rows)):
        assert len(wire._encode(message)) < wire.FULL_FRAME_BYTES and outbox.put(message)
