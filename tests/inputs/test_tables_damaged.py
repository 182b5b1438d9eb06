"""Whatever is done to a file, reading it gives a result or a refusal, and never a crash."""

import json
import os
import random

import pyarrow as pa
import pytest

from carousel.errors import BadInput
from carousel.inputs import campaign, inventory
from carousel.inputs.archive import Archive
from carousel.inputs.resolve import resolve
from carousel.inputs.sample import sample

ROUNDS = int(os.environ.get("CAROUSEL_DAMAGE_ROUNDS", "60"))
ENTRY = {"af": {"size": "5"}, "df": {"diskId": 1, "path": "/a"}, "tf": {"vid": "T", "fSeq": "3"}}
TOP = 'name = "a"\ncommand = ["x", "{input}"]\n'
FILES = {
    "inventory.csv": (
        "file,cartridge,order,size,dataset,adler32,copy\n"
        "/a,T1,1,10,d,0a1b2c3d,1\n/b,T1,2,20,d,,1\n/a,T2,1,10,d,,2\n/c,T2,5,1,e,ff,1\n"
    ),
    "wide.csv": (
        "file,vid,position,size,second_cartridge,second_position\n/a,T,0,5,U,9\n/b,T,5,1,,\n"
    ),
    "cta.json": json.dumps([ENTRY]),
    "list": "/a\n/b\n# c\n",
    "rucio": "s:a,(None),0a1b2c3d,10,None\ns:b\n",
    "tasks": "task,file\n1,/a\n1,/b\n2,/b\n",
    "campaign.toml": TOP
    + 'deadline = 2027-03-15\nmemory = "2 GB"\nenv = {A = "b"}\n[inputs]\nfiles = ["/[a-b]*"]\n'
    + 'shared = ["/c"]\nbytes_per_task = "15 B"\n[destination]\nurl = "out"\n',
}
JUNK = [*'\n\r\0,;"#-.[]{}=:*\\ 09', "", "9" * 25, "\ufeff", "é", "\\u0000", "\n\n", "nan", "\x1f"]


def damaged(text, chance):
    for _ in range(chance.randint(1, 3)):
        place = chance.randrange(len(text) + 1)
        text = text[:place] + chance.choice(JUNK) + text[place + chance.choice([0, 0, 1, 3, 200]) :]
    return text


@pytest.mark.parametrize("name", FILES)
def test_a_damaged_file_is_read_or_refused_by_name(tmp_path, name):
    (tmp_path / "known.csv").write_text(FILES["inventory.csv"])
    known, path = inventory.read(tmp_path / "known.csv"), tmp_path / name
    (tmp_path / "campaign.toml").write_text(f'{TOP}[inputs]\n{name} = "{name}"\n')
    chance, outcomes = random.Random(name), set()
    for _ in range(ROUNDS):
        path.write_bytes(damaged(FILES[name], chance).encode())
        try:
            if path.suffix in (".csv", ".json"):
                table, *_ = inventory.compare(inventory.SCHEMA.empty_table(), inventory.read(path))
            else:
                _, chosen = campaign.read(tmp_path / "campaign.toml")
                tasks = resolve(chosen, known, skip_unknown=True).tasks
                table = sample(tasks, Archive.of(known), 1)
        except BadInput as error:
            assert str(tmp_path) in str(error), path.read_bytes()
            outcomes.add("refused")
        else:
            assert isinstance(table, pa.Table) and table.num_rows, path.read_bytes()
            outcomes.add("read")
    assert "refused" in outcomes
