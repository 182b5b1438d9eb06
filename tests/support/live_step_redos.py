"""Redos that reach the steps of a live cluster."""

from tests.support.sites import eventually

BAD_INPUT, HELD, INCOMPLETE = 2, 3, 7
BY_DATASET = {"files": "*.txt", "files_per_task": 8}


def refused(carousel, *words):
    """By the dry run and by the redo itself, with no trace. Return the reason."""
    before = carousel.json("decisions")
    said = carousel("redo", "--dry-run", *words, status=BAD_INPUT)
    assert carousel("redo", "--yes", *words, status=BAD_INPUT) == said
    assert carousel.json("decisions") == before
    return said


def removed(carousel, name, count=8):
    eventually(lambda: carousel.client.books(name).deleted == count)


def saved(carousel, name, file, folder):
    assert "all verified" in carousel("outputs", name, "--fetch", folder, "--unreplaced")
    return sorted(path.read_text() for path in (carousel.folder / folder).glob(f"*/{file}"))
