"""A sweep that leaves out very many files does so over several steps."""

from carousel.core.portions import Portions
from carousel.core.recall.steering.room import Room
from tests.support.scheduler import Site, each, tidy

FILES, SHARED = 1_000, range(100, 900)


def test_a_sweep_passes_a_stalled_sharers_files_in_portions_and_reads_on(monkeypatch):
    pools = {"grid": (1, 9), "other": (1, 9)}
    site = Site(tidy(FILES, FILES), (300,), drives=1, pools=pools, portions=Portions(pairs=100))
    site.set_pool("other", up=False)
    asked, step, refusal = [0], site.engine.step, Room.refusal

    def counted(*arguments):
        asked[-1] += 1
        return refusal(*arguments)

    monkeypatch.setattr(site.engine, "step", lambda now: asked.append(0) or step(now))
    monkeypatch.setattr(Room, "refusal", counted)
    site.submit("reco", each(range(FILES)))
    site.submit("stalled", each(SHARED), pools=["other"])
    site.until(lambda: site.reads.keys() >= {*range(FILES)} - {*SHARED})
    assert len(site.reads) < FILES / 2 and max(asked) < 300
    site.set_pool("other", up=True)
    site.finish()
