"""A remainder that is run while inputs are still missing leaves the same remainder."""

from itertools import combinations

import pytest

from carousel.errors import BadInput
from carousel.inputs import campaign
from carousel.inputs.resolve import resolve
from tests.support import campaign_files
from tests.support.campaign_files import TOP, archive
from tests.support.expected_failures import known

saved = campaign_files.saved
SHARED = 'shared = ["/raw/bias", "{input_dir}/flat", "{input_dir}/{input_stem}.hdr"]'
WHOLE = ["/n1/a.fits", "/n2/b.fits", "/raw/bias", "/n1/flat", "/n2/flat", "/n1/a.hdr", "/n2/b.hdr"]
OTHERS = ["/n3/c.fits", "/n3/flat", "/n3/c.hdr", "/raw/flat"]


@pytest.fixture
def run(saved):
    def run(listed: list[str], lacking: tuple[str, ...]):
        saved("in.csv", "task,file\nu,/n3/c.fits\n" + "".join(f"t,{name}\n" for name in listed))
        chosen = campaign.read(saved("c.toml", f'{TOP}[inputs]\ntasks = "in.csv"\n{SHARED}'))[1]
        held = [(name, "T1", 10, "raw", -1) for name in WHOLE + OTHERS if name not in lacking]
        return resolve(chosen, archive(held), True)

    return run


@pytest.mark.parametrize("count", [1, 2, 6])
def test_a_skipped_task_gains_no_input_from_its_shared_ones(run, count):
    for lacking in combinations([name for name in WHOLE if name != "/raw/bias"], count):
        resolved = run(WHOLE, lacking)
        assert resolved.skipped["inputs"].to_pylist() == [WHOLE]
        assert sorted(resolved.unknown["name"].to_pylist()) == sorted(lacking)
        assert resolved.skipped["own_inputs"].to_pylist() == [2]
        assert resolved.tasks["task"].to_pylist() == ["u"]


def test_nor_if_they_are_listed_as_urls(run):
    own, flat, header = (f"root://site/{name}" for name in ("/n1/a.fits", "/n1/flat", "/n1/a.hdr"))
    listed = [own, "/raw/bias", flat, header]
    assert run(listed, ("/n1/a.fits",)).skipped["inputs"].to_pylist() == [listed]


@pytest.mark.parametrize(
    "shared", [SHARED, SHARED.replace('"]', '", "{input_dir}/{input_name}.i"]')]
)
def test_an_own_file_and_its_header_that_imply_each_other_keep_their_places(saved, shared):
    own = ["/n1/a.fits", "/n2/flat"]
    whole = [*own, "/raw/bias", "/n1/flat", "/n1/a.hdr", "/n2/flat.hdr"]
    whole += [f"{name}.i" for name in own if shared != SHARED]
    held = archive([(name, "T1", 10, "raw", -1) for name in whole])
    for listed in (own, whole):
        saved("in.csv", "task,file\n" + "".join(f"t,{name}\n" for name in listed))
        chosen = campaign.read(saved("c.toml", f'{TOP}[inputs]\ntasks = "in.csv"\n{shared}'))[1]
        files = resolve(chosen, held, False).tasks["files"].to_pylist()
        assert files == [list(range(len(whole)))]


def marked(saved, shared: str, lacking: str = ""):
    rows = (f"t,{name},{'yes' * (place > 1)}\n" for place, name in enumerate(WHOLE))
    saved("in.csv", "task,file,was_shared\nu,/n3/c.fits,\n" + "".join(rows))
    chosen = campaign.read(saved("c.toml", f'{TOP}[inputs]\ntasks = "in.csv"\n{shared}'))[1]
    held = [(name, "T1", 10, "raw", -1) for name in WHOLE + OTHERS if name != lacking]
    return resolve(chosen, archive(held), True)


@pytest.mark.parametrize("shared", ["", SHARED, SHARED.replace('"]', '", "/raw/flat"]')])
def test_marked_rows_stay_marked_unless_shared_leaves_one_out(saved, shared):
    assert marked(saved, shared).tasks["own_inputs"].to_pylist() == [1, 2]
    assert marked(saved, shared, "/n2/flat").skipped["own_inputs"].to_pylist() == [2]


@pytest.mark.parametrize("entry", ['"/raw/bias", ', '"{input_dir}/flat", '])
@pytest.mark.parametrize("lacking", ["", "/n1/flat"])
def test_a_marked_row_that_shared_does_not_name_is_refused(saved, entry, lacking):
    with pytest.raises(BadInput, match="marks this as a shared file"):
        marked(saved, SHARED.replace(entry, ""), lacking)


@known("journal/bugs/remainder-keeps-the-old-calibration.md")
def test_no_old_shared_file_stays_from_a_remainder_that_an_earlier_release_wrote(saved):
    saved("in.csv", "task,file\nt,/a\nt,/v1\n")
    chosen = campaign.read(saved("c.toml", f'{TOP}[inputs]\ntasks = "in.csv"\nshared = "/v2"'))[1]
    held = archive([(name, "T1", 10, "raw", -1) for name in ("/a", "/v1", "/v2")])
    assert resolve(chosen, held, False).tasks["files"].to_pylist() == [[0, 2]]
