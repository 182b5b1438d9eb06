"""Each mix with one further host ends rightly. `bench/blame.py` plays the larger mixes."""

import pytest

from tests.support.expected_failures import known
from tests.support.mixes import HOST_KINDS, mixes, play

OPEN = known("sound tasks are held, or failovers keep bad tasks from being held")


@OPEN
@pytest.mark.parametrize("kind", HOST_KINDS)
def test_sound_tasks_commit_and_bad_tasks_are_held(kind):
    for mix in mixes(1):
        if mix.hosts == (kind,):
            assert not play(mix)[0], mix
