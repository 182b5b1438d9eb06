"""A checkpoint can name every bulk file that the catalog may have, with room to spare."""

from carousel.consensus.term import MAX_NAMED_BLOBS
from carousel.coordinator import checkpoints
from tests.support.logs import needs_etcd, started

pytestmark = needs_etcd


async def test_the_largest_checkpoint_is_stored_and_read_back(tmp_path) -> None:
    assert checkpoints.MAX_BULK_FILES + 5_000 <= MAX_NAMED_BLOBS
    async with started(tmp_path) as cluster:
        leader = await cluster.write(2)
        term, name = leader.term, await leader.publish(b"a task list")
        await leader.checkpoint(*[name] * (MAX_NAMED_BLOBS - 1))  # as long as so many names
        await leader.append(b"after")
        history = await leader.log.membership.store.history()
        assert len(history.base.checkpoint.blobs) == MAX_NAMED_BLOBS
        assert leader.term is term and not term.over
