"""A checkpoint names one roll, and every coordinator and backup has the blobs that are on it."""

from carousel.consensus import backup, blobs, rolls, term
from tests.support.logs import needs_etcd, started

pytestmark = needs_etcd


async def test_the_blobs_on_a_roll_are_kept_fetched_and_backed_up(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(term, "MAX_NAMED_BLOBS", 3)
    monkeypatch.setattr(blobs, "READ_GRACE_S", 0)
    async with started(tmp_path) as cluster:
        leader = await cluster.write(2)
        names = [await leader.publish(b"list %d" % number) for number in range(8)]
        for name in names:
            await leader.append(b"named", (name,))
        needless = names.pop()
        roll = await leader.publish(rolls.encode(names))
        await leader.checkpoint(rolls.MARK + roll)
        here = set(leader.log.blobs.names())
        assert here >= {roll, *names} and needless not in here

        other = next(name for name, keeper in cluster.keepers.items() if keeper is not leader)
        await cluster.stop(other)
        cluster.wipe(other)
        cluster.start(other)
        await cluster.settled()
        assert set(cluster.keepers[other].log.blobs.names()) >= {roll, *names}

        await backup.download(cluster.site, tmp_path / "backup.tar")
        kept = []
        backup.read(cluster.site, tmp_path / "backup.tar", lambda name, _: kept.append(name))
        assert set(kept) >= {roll, *names}


async def test_the_largest_checkpoint_is_stored_and_read_back(tmp_path) -> None:
    async with started(tmp_path) as cluster:
        leader = await cluster.write(2)
        its_term, name = leader.term, await leader.publish(b"a task list")
        await leader.checkpoint(*[name] * (term.MAX_NAMED_BLOBS - 1))  # as long as so many names
        await leader.append(b"after")
        history = await leader.log.membership.store.history()
        assert len(history.base.checkpoint.blobs) == term.MAX_NAMED_BLOBS
        assert leader.term is its_term and not its_term.over
