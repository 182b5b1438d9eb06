"""Submits the production's three steps, and two other campaigns that share its pass over tape."""

import os

import uproot

from carousel.client import Client

RAW = {"datasets": ["run*"]}
SOFTWARE = {"send": ["muons.py"], "container": os.environ.get("IMAGE")}
CALIB = {"name": "calib", "function": "muons:calibrate", "inputs": RAW}
RECO = {
    "name": "reco",
    "function": "muons:reconstruct",
    "intermediate": True,
    "inputs": {"outputs_of": "calib", "with_raw": True},
}
MERGE = {
    "name": "merge",
    "function": "muons:merge",
    "inputs": {"outputs_of": "reco", "group_by": "dataset"},
    "destination": {"url": "results", "path": "{dataset}/{output_id}.{file}"},
}
QUALITY = {"name": "quality", "external": True, "inputs": RAW}

with Client("cluster") as client:
    client.submit_together([CALIB | SOFTWARE, RECO | SOFTWARE, MERGE | SOFTWARE, QUALITY])
    client.map(
        lambda path: uproot.open(path)["Events"].num_entries,
        name="census",
        may_step_aside=False,
        **RAW,
    )
