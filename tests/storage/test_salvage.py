"""A read that fails once is no reason to leave an output behind."""

import hashlib
import itertools
from contextlib import closing

from carousel.storage import output_index, salvage
from carousel.storage.output_index import Layout, Malformed, Output, OutputIndex


def test_reads_that_fail_now_and_then_cost_no_output(tmp_path, monkeypatch):
    layout, sha256 = Layout(tmp_path / "outputs"), hashlib.sha256(b"x").digest()
    small = [Output(n, 0, n, 1, sha256, b"x") for n in range(20)]
    large = [Output(n, 0, n, 1, sha256, None) for n in range(20, 24)]
    with closing(OutputIndex(layout)) as index:
        index.recover()
        index.add_small(small)
        for output in large:
            (draft := layout.pending / "draft").write_bytes(b"x")
            index.add_large([(output, str(draft))])
    salvage.set_aside(layout)
    works = itertools.cycle([True] * 6 + [False])
    execute, has_file = output_index._Connection.execute, Layout.has_file

    def flaky(db, sql, values=()):
        if sql.startswith("SELECT * FROM outputs") and not next(works):
            raise Malformed("SQLite reports EIO as damage")
        return execute(db, sql, values)

    with monkeypatch.context() as spell:
        spell.setattr(output_index._Connection, "execute", flaky)
        spell.setattr(Layout, "has_file", lambda *it: next(works) and has_file(*it))
        salvage.salvage(layout, 10**9)
    with closing(OutputIndex(layout)) as index:
        assert index.page(-1, 99) == small + large
    assert all(map(layout.is_good, large))
