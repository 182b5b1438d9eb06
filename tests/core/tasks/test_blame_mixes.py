"""Each mix with one further host ends rightly. `bench/blame.py` plays the larger mixes."""

import pytest

from tests.support.expected_failures import known
from tests.support.mixes import HOST_KINDS, Mix, mixes, play


@pytest.mark.parametrize("kind", HOST_KINDS)
def test_sound_tasks_commit_and_bad_tasks_are_held(kind):
    for mix in mixes(1):
        if mix.hosts == (kind,):
            assert not play(mix)[0], mix


@known("the sound host's one reserved probe is a bad task")
def test_a_busy_sound_host_is_probed_again_after_it_has_failed_a_bad_task():
    assert not play(Mix(("bad", "bad"), "bsssbssssb", "refills", fails_over=False))[0]
