"""A node remembers the share that release 0.5.0 stored."""

from carousel.protocol.storage import Sharing
from carousel.storage.last_share import LastShare


def test_the_old_files_further_fields_are_no_cap(tmp_path):
    (tmp_path / "share").write_text("33333\n7\n")
    (tmp_path / "sharing").write_text('[100000,["s1","s2"],5,0,[],[[0,0,2147483647]]]')
    (last := LastShare(tmp_path / "share")).close()
    assert (last.share_bytes, last.sharing) == (33333, Sharing(100000, ("s1", "s2"), 5))
