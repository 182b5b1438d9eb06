"""One rule shares a resource among groups, their owners and priorities."""

from collections import Counter

import pytest

from carousel.core.plan.fairness import Fairness, Lane

UNITS = 20


def lane(group, owner="", priority=0, of_requests=False):
    return Lane(group, owner, priority, of_requests)


def shared_out(wanted, shares, fairness=None, since=0):
    """Hand every unit out anew each second, and return what each lane had on average."""
    fairness, total = fairness or Fairness(since), Counter()
    fairness.set_pace(memory_s=100, horizon_s=1)
    for now in range(since, since + 300):
        held = Counter()
        for _ in range(UNITS):
            fairness.update(now, held, wanted, shares)
            if able := [one for one in wanted if held[one] < wanted[one]]:
                held[min(able, key=fairness.standing)] += 1
        fairness.update(now, held, wanted, shares)
        total += held
    return [total[one] / 300 for one in wanted]


def near(*values):
    return pytest.approx(list(values), abs=0.2)


def test_groups_get_their_shares_and_the_unlisted_split_the_rest():
    wanted = dict.fromkeys([lane("a"), lane("b"), lane("c")], UNITS)
    assert shared_out(wanted, {"a": 0.6}) == near(12, 4, 4)


def test_what_one_does_not_use_is_lent_equally():
    wanted = {lane("a"): 4, lane("b"): UNITS, lane("c"): UNITS}
    assert shared_out(wanted, {"a": 0.6, "b": 0.3, "c": 0.1}) == near(4, 10, 6)


def test_more_owners_priorities_or_requests_gain_a_group_nothing():
    many = [lane("b", f"o{n}", 1_000 + n, True) for n in range(5)]
    assert shared_out(dict.fromkeys([lane("a"), *many], UNITS), {}) == near(10, *[2] * 5)


def test_priority_counts_within_one_owner():
    wanted = dict.fromkeys([lane("a", "ann", 1), lane("a", "ann"), lane("a", "bob")], UNITS)
    assert shared_out(wanted, {}) == near(10 * 16 / 17, 10 / 17, 10)


def test_an_idle_group_saves_nothing_up():
    fairness, shares = Fairness(0), {"a": 0.5, "b": 0.5}
    shared_out({lane("a"): UNITS}, shares, fairness)
    fairness.update(300, {}, {}, shares)
    both = dict.fromkeys([lane("a"), lane("b")], UNITS)
    assert shared_out(both, shares, fairness, since=2_000) == near(10, 10)


def test_a_short_queue_leads_one_that_has_asked_for_more_and_a_flood_does_not():
    fairness, sweep, asking = Fairness(0), lane("a"), lane("b", of_requests=True)
    fairness.set_pace(memory_s=100, horizon_s=1, most_asked=80)
    leads = []
    for turns in (5, 5_000):
        even = dict.fromkeys([sweep, asking], UNITS / 2)
        fairness.update(0, even, even, {}, {sweep: 80, asking: turns})
        leads.append(fairness.lead(asking, sweep))
    assert leads == [75, 0]


def test_a_late_group_goes_first_but_not_at_the_cost_of_its_own_light_owner():
    busy, light, other = lane("a", "ann"), lane("a", "bob"), lane("b")
    fairness, held = Fairness(0), {busy: 11, other: 9}
    fairness.update(0, held, dict.fromkeys([busy, light, other], UNITS), {})
    for turns, order in ((0, [other, light, busy]), (4, [light, busy, other])):
        places = fairness.places({busy: turns, light: 0, other: 0})
        assert sorted(places, key=places.get) == order
