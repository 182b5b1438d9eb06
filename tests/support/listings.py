"""A clean listing, and the rows that it gives."""

import json

import polars as pl

HEAD = "file,cartridge,position,size,dataset,adler32\n"
CLEAN = HEAD + "/raw/a,T1,0,4000000000,run1,0a1b2c3d\n/raw/é b,007,10,5,run2,\n"
EXPECTED = [
    ("/raw/a", "T1", 0, 4_000_000_000, "run1", 0x0A1B2C3D, None, -1),
    ("/raw/é b", "007", 10, 5, "run2", -1, None, -1),
]


def rows(table, *columns):
    return pl.DataFrame(table).select(columns or pl.all()).rows()


def listing(*copies):
    return json.dumps(
        [
            {
                "af": {"size": "100", "checksum": [{"type": "ADLER32", "value": "12345678"}]},
                "df": {"diskId": str(disk_id), "diskInstance": "eos"},
                "tf": {"vid": vid, "copyNb": copy, "fSeq": seq},
            }
            for disk_id, vid, copy, seq in copies
        ]
    )
