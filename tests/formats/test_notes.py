"""The untyped notes of format 1 mean what they meant, from a log and from a checkpoint."""

import struct

import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from tests.support.core import Harness, inventory, task_table

NOTES = {
    "copies on hand": struct.pack("<3q", 2**41, 7, 2**40),
    "campaigns in the fixed orders": struct.pack("<i", 0),
    "later sweep of campaign 0": b"swept",
    "checked:1": b"123456789012 0",
}


@pytest.mark.parametrize("stored_in", ["log", "checkpoint"])
def test_each_note_becomes_its_fact(stored_in):
    core = Harness()
    core.submit("reco", [[0]])
    catalog = core.catalog
    if stored_in == "log":
        for key, data in NOTES.items():
            catalog.apply(r.Noted(0, key, data))
    else:
        catalog.site.notes = dict(NOTES)
        blobs = {"files": FileBatch(inventory(50)), "[[0]]": TaskBatch(task_table([[0]]))}
        facts, pages = snapshot.take(catalog, whole=True)
        catalog = snapshot.restore(facts, pages.items(), blobs.__getitem__)
    site = catalog.site
    assert site.copies_listed == r.CopiesListed(0, 2**41, struct.pack("<2q", 7, 2**40))
    assert site.in_fixed_order == [0] and catalog.campaigns[0].facts.swept
    assert site.nodes[1].vouched == (123456789012, 0) and not site.notes
