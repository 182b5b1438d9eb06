"""What is in a machine's folder."""

import json
from pathlib import Path

CLUSTER = Path("cluster")
INVENTORY = Path("inventory.parquet")
JOURNAL = Path("journal")
RECORD = Path("record")
WORKERS_LOG = Path("workers.log")


def note(kind: str, **fields: object) -> None:
    RECORD.mkdir(exist_ok=True)
    with (RECORD / f"{kind}.jsonl").open("a") as file:
        print(json.dumps(fields), file=file)


def notes(records: Path, kind: str) -> list[dict]:
    return [
        json.loads(line) | {"host": path.parent}
        for path in sorted(records.rglob(f"{kind}.jsonl"))
        for line in path.read_text().splitlines()
    ]
