"""Writes a scenario (bench/FORMAT.md) from plain lists."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

LIBRARY = dict(
    drives=2,
    drive_bytes_per_s=300_000_000,
    mount_s=90,
    unmount_s=20,
    locate_s=3,
    locate_bytes_per_s=70_000_000_000,
)


def shelf(cartridges, each, size=10**9):
    return [
        dict(
            file=f"/raw/{c}-{n}", cartridge=f"T{c:03}", position=n * size, size=size, dataset="raw"
        )
        for c in range(cartridges)
        for n in range(each)
    ]


def write(
    folder,
    files,
    campaigns,
    cap,
    pools=None,
    events=(),
    library=None,
    buffer=None,
    groups=(),
    libraries=None,
):
    """`campaigns` are the keys of each, with its task table as `rows`."""
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.Table.from_pylist(files), folder / "inventory.parquet")
    tables = [("[library]", LIBRARY | {"inventory": "inventory.parquet"} | (library or {}))]
    tables += [(f"[libraries.{name}]", LIBRARY | keys) for name, keys in (libraries or {}).items()]
    tables += [("[buffer]", {"cap_bytes": cap} | (buffer or {}))]
    tables += [
        ("[[pool]]", pool) for pool in pools or [dict(name="grid", nodes=2, slots_per_node=4)]
    ]
    for campaign in campaigns:
        keys = {"start_s": 0, "tasks": f"{campaign['name']}.parquet"} | campaign
        pq.write_table(pa.Table.from_pylist(keys.pop("rows")), folder / keys["tasks"])
        tables.append(("[[campaign]]", keys))
    tables += [("[[event]]", event) for event in events] + [
        ("[[group]]", group) for group in groups
    ]
    text = "".join(
        head + "\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items()) + "\n"
        for head, keys in tables
    )
    (folder / "scenario.toml").write_text(text)
    return folder
