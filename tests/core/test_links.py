"""Which of a worker's links counts."""

from carousel.protocol.worker import Resources, WorkerHello
from tests.core.harness import Harness


def test_a_hello_that_an_older_relay_stripped_of_its_number_is_taken_and_resets_nothing():
    core = Harness()

    def dropped(peer: int, connection: int) -> list[int]:
        hello = WorkerHello("new", "host", "grid", 1, Resources(), [], connection=connection)
        core.engine.receive(0, peer, [hello])
        return core.engine.step(0).drops

    assert dropped(100, 5) == []
    assert dropped(101, 0) == [100]
    assert dropped(102, 4) == [102]
    assert dropped(103, 6) == [101]
