"""CTA's listings, joined to a table of paths."""

import json

import pytest

from carousel.errors import BadInput
from carousel.inputs import inventory


def entry(instance, order):
    return {
        "af": {"size": str(order)},
        "df": {"diskId": "7", "diskInstance": instance},
        "tf": {"vid": "T", "fSeq": order},
    }


@pytest.fixture
def sizes(tmp_path):
    def sizes(listing, paths, name="tape.json"):
        (tmp_path / name).write_text(listing)
        (tmp_path / "paths.csv").write_text(paths)
        table = inventory.read(tmp_path / name, tmp_path / "paths.csv")
        return dict(zip(table["file"].to_pylist(), table["size"].to_pylist(), strict=True))

    return sizes


def test_a_disk_id_gets_only_the_path_of_its_own_instance(sizes):
    both = json.dumps([entry("south", 1), entry("north", 2)])
    paths = "diskInstance,diskId,path\nnorth,7,/n\n"
    assert sizes(both, paths + "south,7,/s\n") == {"/s": 1, "/n": 2}
    with pytest.raises(BadInput, match="entry 1: disk id '7' of the instance 'south' has no path"):
        sizes(both, paths)
    with pytest.raises(BadInput, match=r"entry 2: .* 'south' and 'north'.* a column diskInstance"):
        sizes(both, "diskId,path\n7,/n\n")


@pytest.mark.parametrize("name", ["tape.json", "tape.jsonl"])
def test_a_listing_may_have_an_entry_on_each_line(sizes, name):
    lines = f"{json.dumps(entry('a', 1))}\r\n{json.dumps(entry('b', 2))}\n"
    paths = "instance,diskId,path\na,7,/a\nb,7,/b\n"
    assert sizes(lines, paths, name) == {"/a": 1, "/b": 2}
    with pytest.raises(BadInput, match="not the JSON of"):
        sizes(lines[:-9], paths, name)
