"""The allowance of one turn."""

from carousel.core.portions import Allowance


def test_work_waits_for_another_turn_once_the_allowance_is_spent():
    allowance, turns = Allowance(10), [[]]

    def work():
        for cost in (4, 4, 4, 25, 1, 1):
            yield cost
            turns[-1].append(cost)

    for _ in allowance.in_turns(work()):
        allowance.renew()
        turns.append([])
    assert turns == [[4, 4, 4], [25], [1, 1]]


def test_work_goes_on_though_others_spend_every_allowance():
    allowance = Allowance(10)
    allowance.spend(10)
    assert len(list(allowance.in_turns([1, 1, 1]))) == 3
    allowance.begin_phase()
    assert not allowance.is_spent
