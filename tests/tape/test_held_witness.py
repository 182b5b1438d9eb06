"""The gateway's test of the site keeps off cartridges that are on hold."""

from tests.tape.test_blame import after_a_cartridge, books, spoil
from tests.tape.test_site_trouble import scene


async def test_no_file_of_a_held_cartridge_is_staged_as_a_witness(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        submit, asked, stage = await after_a_cartridge(it, 1), [], it.remote.stage

        def noted(*arguments):
            asked.append(repr(arguments))
            return stage(*arguments)

        monkeypatch.setattr(it.remote, "stage", noted)
        await it.run("hold", "T0")
        spoil(it, ["T1"], 3_600)
        await submit()
        await books(it, lambda more, _: more.unreadable or "/raw/0/" in "".join(asked))
        assert "/raw/1/" in "".join(asked) and "/raw/0/" not in "".join(asked)
