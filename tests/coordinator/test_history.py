"""The charts' history adds up to what was read, whoever leads."""

from carousel.coordinator import history
from carousel.protocol.status import Sample
from carousel.protocol.tape import Tally
from tests.support.views import zeros


def sample(at: float, **fields) -> Sample:
    return zeros(Sample, at=at, buffer_by_campaign={}, committed={}, **fields)


def test_the_counters_include_what_no_leader_saw_and_outlive_a_tape_service():
    samples = []
    heard = [
        [Tally("tape", 1, 10, 1)],
        [],  # a new leader, with an older copy, has yet to hear
        [Tally("tape", 1, 50, 3)],
        [Tally("tape", 1, 50, 3), Tally("tape2", 7, 5, 1)],
        [Tally("tape", 2, 1, 1)],
    ]
    for at, tallies in enumerate(heard):
        history.add(samples, sample(at), tallies)
    assert [each.read_bytes for each in samples] == [10, 10, 50, 55, 56]
    assert samples[-1].mounts == 5


def test_thinning_keeps_both_ends_and_all_the_time_with_no_leader():
    samples = []
    for at in range(count := 3 * history.MAX_SAMPLES):
        history.add(samples, sample(at, leaderless_s=1), [])
        assert len(samples) <= history.MAX_SAMPLES and (samples[0].at, samples[-1].at) == (0, at)
    assert sum(each.leaderless_s for each in samples) == count


def test_a_restarted_coordinator_s_empty_history_replaces_none():
    longer = [sample(1), sample(2)]
    assert history.latest([[], longer, longer[:1]]) is longer
