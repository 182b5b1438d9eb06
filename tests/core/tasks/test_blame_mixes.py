"""Each mix with one further host ends rightly. `bench/blame.py` plays the larger mixes."""

import pytest

from tests.support.expected_failures import known
from tests.support.mixes import HOST_KINDS, mixes, play

BELIEVED = known("journal/bugs/broken-host-is-still-believed.md")


@pytest.mark.parametrize(
    "kind", [it if it == "sound" else pytest.param(it, marks=BELIEVED) for it in HOST_KINDS]
)
def test_sound_tasks_commit_and_bad_tasks_are_held(kind):
    for mix in mixes(1):
        if mix.hosts == (kind,):
            assert not play(mix)[0], mix
