"""One gate says whether a campaign may start an attempt."""

from carousel.core.tasks.attempts import StartLimit
from tests.support.scheduler import Site, each, tidy


def test_each_owner_lifts_only_its_own_limit():
    site = Site(tidy(20))
    site.submit("reco", each(range(20)), seconds=10**6, max_running=8)
    queue, gate = site.engine.scheduler.queues.all[0], site.engine.scheduler.dispatcher.gate
    queue.allow(StartLimit.REDO, 0)
    queue.allow(StartLimit.STEPS, 3)
    site.wait(1_000)
    assert (len(queue.runs), gate.closed_by(queue)) == (0, [StartLimit.REDO])
    queue.allow(StartLimit.REDO, None)
    site.wait(100)
    assert (len(queue.runs), gate.closed_by(queue)) == (3, [StartLimit.STEPS])
    queue.allow(StartLimit.STEPS, None)
    site.wait(100)
    assert (len(queue.runs), gate.closed_by(queue)) == (8, [StartLimit.MAX_RUNNING])
    site.tell("reco", "pause")
    assert gate.closed_by(queue) == [StartLimit.PHASE, StartLimit.MAX_RUNNING]
