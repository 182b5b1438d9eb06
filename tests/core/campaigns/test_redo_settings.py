"""What a linked campaign takes from the earlier redos whose outputs it makes again."""

from tests.support.productions import Works


def test_one_redos_leave_to_discard_files_does_not_pass_to_the_next():
    site = Works(2)
    site.makes["reco"] = lambda _: ["a.txt"]
    site.head("reco", intermediate=True)
    site.step("merge", "reco", {"files": ["*.txt"], "files_per_task": 2})
    site.settle()
    site.redo("merge", [0], "first")
    assert site.amend("first", discard_unread=True).changed
    site.settle()
    site.redo("merge", [0], "second")
    assert not site.catalog.campaign("second").spec.discard_unread
