"""Submits the production's three steps, and two other campaigns that share its pass over tape."""

import os
import tomllib
from pathlib import Path

import uproot

from carousel.client import Client

RAW = {"datasets": ["run*"]}
STEPS = [
    tomllib.loads(Path(f"{name}.toml").read_text()) | {"container": os.environ.get("IMAGE")}
    for name in ("calib", "reco", "merge")
]
QUALITY = {"name": "quality", "external": True, "inputs": RAW}

with Client("cluster") as client:
    client.submit_together([*STEPS, QUALITY])
    client.map(
        lambda path: uproot.open(path)["Events"].num_entries,
        name="census",
        may_step_aside=False,
        **RAW,
    )
