"""Samples that are bad themselves make no outage without end."""

from carousel.errors import Forbidden
from tests.tape.test_blame import books, listed_and_asked_for, on_tape, spoil
from tests.tape.test_site_trouble import FILES, POLL_S, scene


async def test_a_broken_cartridge_that_nobody_wants_proves_no_outage(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        spoil(it, ["T0", "T1"], 3_600)
        await listed_and_asked_for(it, "/raw/1/1 *")
        assert (await books(it, lambda more, _: not more.open)).unreadable == 1


async def test_a_sample_whose_stage_never_ends_gives_way_to_another(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        monkeypatch.setattr(it.remote, "locate", lambda path: on_tape(it, path))
        it.never_serve(it.names[:1])
        spoil(it, ["T1"], 3_600)
        await listed_and_asked_for(it, "/raw/1/*")
        assert (await books(it, lambda more, _: not more.open)).unreadable == FILES
        assert it.names[0] in it.staged


def forbid_all_but(it, path):
    stage = it.remote.stage

    def guarded(files):
        if any(file.path != path for file in files):
            raise Forbidden("not this one")
        return stage(files)

    it.remote.stage = guarded


async def test_samples_that_may_not_be_staged_have_nothing_held_in_an_outage(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        forbid_all_but(it, it.names[FILES + 1])
        spoil(it, ["T0", "T1"], 3_600)
        stage = it.remote.stage

        def first(files):
            spoil(it, ["T0", "T1"], 180 * POLL_S)  # it ends by itself, however late this test runs
            it.remote.stage = stage
            return stage(files)

        it.remote.stage = first
        await listed_and_asked_for(it, "/raw/1/1 *")
        assert (await books(it, lambda more, _: not more.open)).committed == 1


async def test_nor_do_they_shield_a_bad_file_for_ever(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        forbid_all_but(it, it.names[FILES + 1])
        spoil(it, ["T1"], 3_600)
        await listed_and_asked_for(it, "/raw/1/1 *")
        assert (await books(it, lambda more, _: not more.open)).unreadable == 1
