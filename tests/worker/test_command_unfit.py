"""An earlier release stored a campaign's settings whatever their size."""

from types import SimpleNamespace

from carousel.coordinator import leader as leading
from carousel.net import wire
from tests.support.payloads import payload


async def test_an_env_that_no_frame_holds_fails_its_own_tasks_and_says_why(bench):
    huge = payload("true", env={f"X{number}": "x" * 2**20 for number in range(65)})
    large, sent = payload("true", env={"X": "x" * 5 * 2**20}), []
    hub = SimpleNamespace(send=lambda peer, message: sent.append(message))
    leading.Leader._send(SimpleNamespace(catalog=None, hub=hub), [(1, huge), (1, large)])
    assert len(wire._encode(sent[0])) <= wire.MAX_FRAME_BYTES
    assert sent[1] == large
    why = await bench.fail(*sent[0].command, env=sent[0].env, unfit=sent[0].unfit)
    assert (why.outcome, why.cause) == ("failed", "bad command") and "`env`" in why.log_tail
