"""Damage to the outputs' database that SQLite and Python do not report as such."""

import pytest

from carousel.storage.output_index import Layout
from tests.support.sites import until
from tests.support.stored_outputs import cluster

__all__ = ["cluster"]


@pytest.mark.parametrize("place", ["schema", "header"])
async def test_a_database_with_a_flipped_top_bit_is_set_aside(cluster, place):
    await cluster.commit(range(5))
    await cluster.take_away("s1")
    database = Layout(cluster.site.data("s1") / "outputs").database
    body = bytearray(database.read_bytes())
    body[body.index(b"CREATE TABLE outputs") + 8 if place == "schema" else 18] ^= 0x80
    database.write_bytes(body)
    cluster.launch("s1")
    await until(lambda: cluster.live("s1").peer or cluster.tasks["s1"].done())
    assert (cluster.site.data("s1") / "outputs.damaged").exists()
    await cluster.healthy(range(5))
