"""Outputs that meet an outage of their own leave room for the others."""

from carousel.core.outputs.delivery import senders
from carousel.protocol.delivery import DeliverOutputs, OutputsDelivered
from tests.trials.destinations import Destinations
from tests.trials.trial import Trial

CLOSED_S = 3_000


def test_outputs_that_always_fail_keep_no_sound_one_out_of_the_queues(monkeypatch):
    """Paths are closed to all but every fourth task, for a while and until those are there."""

    def sound(task: int) -> bool:
        return task % 4 == 3

    def answer_at_once(self, node, order):
        if not isinstance(order, DeliverOutputs):
            receive(self, node, order)
            return
        answer, now = OutputsDelivered(order.token, []), self._clock.now
        early = now < ends.setdefault(self, now + CLOSED_S)
        for delivery_item in order.delivery_items:
            key = delivery_item.key
            if not sound(key.task) and (early or any(map(sound, self.lacking(key.campaign)))):
                answer.outage = "Permission denied"
                answer.failed.append(key.attempt)
            else:
                self._write(node, order, delivery_item, answer)
        failed.update(answer.failed)
        node.send(answer)

    failed, ends, receive = set(), {}, Destinations.receive
    monkeypatch.setattr(Destinations, "receive", answer_at_once)
    monkeypatch.setattr(senders, "MAX_ORDER_OUTPUTS", 2)
    for seed in range(4):
        Trial(seed, ["delivered"], []).run()
    assert failed
