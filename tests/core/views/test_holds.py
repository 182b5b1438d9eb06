"""A campaign that its held tasks have stopped is held by a record, until somebody acts."""

import pytest

from carousel.client.waiting import behind_held
from carousel.protocol.commands import Limit
from tests.support.productions import Works
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, each

BAD = dict.fromkeys(range(2, 200, 3), FOR_GOOD)


def on_hold(files=200, limit=None):
    site = Works(files, shares=(40, 40, 40) if limit else (20, 20, 20))
    if limit:
        site.command(Limit(buffer_bytes=limit * FILE_BYTES))
    site.head("reco", each(range(200)), fails=BAD, retries=0)
    site.until(lambda: site.catalog.campaign("reco").facts.on_hold, 5_000)
    assert site.status("reco").open and site.status("reco").ending == "held"
    return site


def test_a_new_leader_knows_the_hold_from_its_first_answer():
    site = on_hold()
    before = site.status("reco")
    site.restart()
    assert site.status("reco").ending == "held"
    site.wait(1_000)
    assert (site.status("reco").ending, site.status("reco").committed) == ("held", before.committed)


@pytest.mark.parametrize("verb", ["retry", "defer", "abandon", "resume"])
def test_the_owner_ends_the_hold_with_the_answer_to_a_command(verb):
    site = on_hold()
    assert site.tell("reco", verb).changed
    assert site.status("reco").ending is None


def test_a_hold_that_is_resumed_with_nothing_mended_comes_back():
    site = on_hold()
    site.tell("reco", "resume")
    site.until(lambda: site.status("reco").ending == "held", 5_000)


def test_a_larger_buffer_ends_the_hold():
    site = on_hold(limit=30)
    before = site.status("reco").committed
    site.command(Limit(lift=True))
    site.wait(2_000)
    assert site.status("reco").committed > before


def test_a_newcomer_that_reads_the_same_files_ends_the_hold_and_another_does_not():
    site = on_hold(300)
    before = site.status("reco").committed
    site.head("stranger", each(range(200, 300)))
    site.finish("stranger")
    assert (site.status("reco").ending, site.status("reco").committed) == ("held", before)
    site.head("sharer", each(range(200)))
    site.wait(5_000)
    rows = site.status().campaigns
    assert rows[0].committed > before and behind_held(rows) == {"reco", "sharer"}
    assert rows[2].why.causes == ["reco"]
