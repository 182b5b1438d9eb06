"""etcd's files also hold the writes that it refused. None of them may cost an entry."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import backup, frames
from carousel.consensus.frames import Base, Kind
from carousel.consensus.history import piece_together
from carousel.consensus.interface import Checkpoint
from carousel.consensus.store import Tenure
from tests.support.logs import carousel, chain, datas_in, needs_etcd, started

TIMEOUT_S = 30


@needs_etcd
@pytest.mark.parametrize("later", [1, 20])
async def test_a_lost_bid_for_the_lead_rolls_nothing_back(tmp_path: Path, later: int) -> None:
    async with started(tmp_path) as cluster:
        store = (await cluster.leader()).log.membership.store
        seen = await store.open_view()
        leader = await cluster.write(later)
        bid = Tenure("c2", leader.term.epoch + 1, "late")
        assert await store.take_office(seen, bid, TIMEOUT_S) is None
        await cluster.kill(*cluster.coordinators)

        path = tmp_path / "backup.tar"
        saved = await carousel(cluster.site, "backup", path, "--from-disk", leader.name)
        assert saved["sequence"] == 1 + later
        cluster.start(*cluster.coordinators)
        await cluster.settled()


@pytest.mark.parametrize("entries", [2, 9])
def test_a_lost_bid_that_an_earlier_release_left_rolls_nothing_back(entries: int) -> None:
    datas = [b"%d" % number for number in range(entries)]
    links = chain(datas)[::2]

    def head(epoch: int, sequence: int) -> bytes:
        fields = (1, epoch, sequence, frames.digest_of(links[sequence - 1]), "roster")
        return frames._encode(Kind.HEAD, fields)

    disk = b"".join([*links, head(1, 1), head(2, 1), head(1, entries)])
    assert datas_in(disk) == datas
    # The bid may have won, if only one entry follows it, so its epoch is never used again.
    again = piece_together([b"".join(piece_together([disk]).frames())])
    assert (again.history.head.sequence, again.epoch) == (entries, 2)


@needs_etcd
async def test_a_refused_checkpoint_whose_files_are_gone_stops_no_start(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await (await cluster.write(3)).checkpoint()
        leader = await cluster.write(3)
        head, store = leader.term.head, leader.log.membership.store
        base = Base(Checkpoint(head.sequence, b"f" * 64, ["f" * 64]), head.digest)
        deposed = replace((await store.open_view()).tenure, nonce="deposed")
        assert await store.trim(deposed, base, 1, TIMEOUT_S) is None
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)

        cluster.start("c1")  # the gate must keep the earlier entries, however often it is passed
        await cluster.all_wait_for("a majority")
        await cluster.stop("c1")
        await carousel(cluster.site, "backup", tmp_path / "backup.tar", "--from-disk", "c1")
        assert backup.read(cluster.site, tmp_path / "backup.tar")[0].sequence >= head.sequence
        cluster.wipe("c3")
        cluster.start("c1", "c2")
        await cluster.settled()
