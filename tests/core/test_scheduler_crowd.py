"""A step costs no more for the campaigns that only wait for a slot."""

from tests.support.scheduler import Site, each, tidy


def test_submissions_do_not_pass_over_a_crowd_that_waits_for_slots(monkeypatch):
    site, passes = Site(tidy(40), (1_000,), 1, {"grid": (1, 2)}), []
    for number in range(150):
        site.submit(f"c{number}", each([0]), 50_000)
    site.wait(5_000)

    class Counted(dict):
        def values(self):
            passes.append(None)
            return super().values()

    queues = site.engine.scheduler.queues
    monkeypatch.setattr(queues, "running", Counted(queues.running))
    for number in range(20):
        site.submit(f"late{number}", each([0]), 50_000)
    assert len(queues.running) == 170 and len(passes) < 20
