"""A step that changes nothing does not ask for another at once."""

from carousel.core.recall.steering import steering
from tests.support.scheduler import FILE_BYTES, Site, each, groups, tidy


def test_a_visit_that_waits_for_its_age_takes_few_steps(monkeypatch):
    rule = {"mount_age_s": 3_600, "mount_bytes": 50 * FILE_BYTES}
    site, steps = Site(tidy(600, 100), (100,), 4, **rule), []
    step = site.engine.step

    def counted(now):
        steps.append(now)
        assert len(steps) < 500, "the leader spins"
        return step(now)

    monkeypatch.setattr(site.engine, "step", counted)
    site.submit("reco", each(range(600)))
    site.wait(3_000)
    assert not site.reads
    assert len(site.engine.scheduler.visits.open) > 1  # it has begun other cartridges meanwhile


def test_a_queued_campaign_beside_a_plain_production_is_not_planned_for_without_end(monkeypatch):
    pools = {"grid": (1, 8), "other": (1, 4)}
    site, plans, prove = Site(tidy(650, 50), (100,), pools=pools, planning_s=1), [], steering.prove
    site.submit("old", groups(range(350), 5), 10**6, pools=["grid"])
    site.until(lambda: site.used_bytes >= 55 * FILE_BYTES)
    site.tell("old", "pause")
    site.set_pool("grid", up=False)
    site.wait(1_000)
    site.submit("reco", each(range(350, 650)), pools=["other"])
    site.offer("new", groups(range(350), 80), pools=["other"])
    site.wait(20)
    assert site.status("new").state == "queued"
    monkeypatch.setattr(steering, "prove", lambda demand: plans.append(demand) or prove(demand))
    site.wait(400)
    assert site.fates["reco", "committed"] > 20
    assert len(plans) < 40
