"""A task that has run out of memory gets more, on a worker that has it."""

from carousel.protocol.worker import Report, Resources, WorkerHello
from carousel.sim.workers import Worker
from tests.support.scheduler import Site, each, tidy

MEMORIES = {"grid-0": 10, "grid-1": 10, "grid-2": 35}


def test_memory_grows_up_to_the_largest_worker_and_across_a_failover(monkeypatch):
    send, start, given = Worker.send, Worker._start, []

    def sending(worker, message):
        if isinstance(message, WorkerHello):
            message.resources = Resources(memory_bytes=MEMORIES[worker.host])
        send(worker, message)

    def starting(worker, attempt, now):
        if attempt.task == 0:
            given.append((attempt.resources and attempt.resources.memory_bytes, worker.host))
        start(worker, attempt, now)

    def receive(now, peer, messages):
        for message in messages:
            for ended in message.ended if isinstance(message, Report) else ():
                ended.exceeded = "memory" if ended.outcome == "failed" else ""
        type(site.engine).receive(site.engine, now, peer, messages)

    monkeypatch.setattr(Worker, "send", sending)
    monkeypatch.setattr(Worker, "_start", starting)
    site = Site(tidy(40))
    site.engine.receive = receive
    site.submit("reco", each(range(40)), fails={0: 3}, memory_bytes=5, memory_growth=3, retries=5)
    site.until(lambda: len(given) == 2)
    site.fail_over()
    site.engine.receive = receive
    site.finish()
    assert given[0][0] is None
    assert given[1:] == [(15, "grid-2"), (35, "grid-2"), (35, "grid-2")]
    assert not site.catalog.campaigns[0].facts.shortfalls
