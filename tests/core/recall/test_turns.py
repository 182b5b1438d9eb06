"""Groups share the drives of the sweep, whatever their campaigns' sizes and priorities."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import SetGroup
from tests.support.scheduler import Site, each, tidy


@pytest.mark.parametrize(("parts", "priority"), [(1, 1_000), (8, 0)])
def test_neither_priority_nor_splitting_takes_another_groups_drives(parts, priority):
    site = Site(tidy(4_000), (200, 200), 4, {"grid": (20, 10)})
    site.command(SetGroup(name="production", share=0.8))
    site.command(SetGroup(name="students", share=0.2))
    site.submit("reco", each(range(2_000)), group="production")
    for first in range(2_000, 4_000, files := 2_000 // parts):
        tasks = each(range(first, first + files))
        site.submit(f"skim{first}", tasks, group="students", priority=priority)

    def committed():
        return [campaign.facts.counts[TaskState.COMMITTED] for campaign in site.catalog.campaigns]

    site.until(lambda: sum(committed()) > 1_000)
    assert 0.7 < committed()[0] / sum(committed()) < 0.85


def parts_of(site, *names, tasks=1_000):
    """Return each campaign's part of the next so many commits."""
    before = [site.fates[name, "committed"] for name in names]

    def since():
        return [site.fates[n, "committed"] - was for n, was in zip(names, before, strict=True)]

    site.until(lambda: sum(since()) >= tasks)
    return [its / sum(since()) for its in since()]


def site_of_groups(**shares):
    site = Site(tidy(12_000), (400, 400), 10, {"grid": (20, 10)})
    for name, share in shares.items():
        site.command(SetGroup(name=name, share=share))
    return site


def test_groups_get_their_shares_and_the_unlisted_split_the_rest():
    site = site_of_groups(a=0.6, b=None, c=None)
    for number, name in enumerate("abc"):
        site.submit(name, each(range(4_000 * number, 4_000 * (number + 1))), group=name)
    assert parts_of(site, *"abc", tasks=2_000) == pytest.approx([0.6, 0.2, 0.2], abs=0.02)


def test_what_one_group_does_not_use_is_lent():
    site = site_of_groups(a=0.6, b=0.3, c=0.1)
    site.submit("a", each(range(4_000)), 50, group="a", max_running=8)  # two drives' worth
    site.submit("b", each(range(4_000, 8_000)), group="b")
    site.submit("c", each(range(8_000, 12_000)), group="c")
    parts_of(site, *"abc")
    a, b, c = parts_of(site, *"abc", tasks=2_000)
    assert a == pytest.approx(0.2, abs=0.02) and b > 0.3 and c > 0.1
    assert len(site.reads) > 0.95 * 10 * 20 / 237 * site.now  # a visit of 20 files takes 237 s


def test_more_owners_gain_a_group_nothing():
    site = site_of_groups(a=None, b=None)
    site.submit("a", each(range(4_000)), group="a")
    for number, owner in enumerate(owners := [f"o{n}" for n in range(5)]):
        site.join(owner, "b")
        site.submit_as(owner, owner, each(range(4_000 + 1_600 * number, 5_600 + 1_600 * number)))
    parts = parts_of(site, "a", *owners, tasks=2_000)
    assert parts == pytest.approx([0.5, *[0.1] * 5], abs=0.02)


def test_priority_counts_within_one_owner():
    site = site_of_groups(a=None)
    site.command(SetGroup(name="a", max_priority=1))
    for owner in "ann", "bob":
        site.join(owner, "a")
    site.submit_as("ann", "high", each(range(4_000)), priority=1)
    site.submit_as("ann", "low", each(range(4_000, 8_000)))
    site.submit_as("bob", "other", each(range(8_000, 12_000)))
    parts = parts_of(site, "high", "low", "other", tasks=2_000)
    assert parts == pytest.approx([8 / 17, 0.5 / 17, 0.5], abs=0.03)


def test_an_idle_group_saves_nothing_up():
    site = site_of_groups(a=0.5, b=0.5)
    site.submit("earlier", each(range(4_000)), group="a")
    site.finish()
    site.wait(500_000)
    site.submit("a", each(range(4_000, 8_000)), group="a")
    site.submit("b", each(range(8_000, 12_000)), group="b")
    assert parts_of(site, *"ab", tasks=2_000) == pytest.approx([0.5, 0.5], abs=0.02)
