"""Checks each raw file here as it comes off tape, and at the end balances the books."""

import sys

import muons

from carousel.client import Client

with Client("cluster") as client:
    for lease in client.leases("quality"):
        pt = muons.read(lease.input)["pt"]
        lease.commit({"good": (pt > 0).all()}, counters={"events": len(pt)})
    on_tape = sum(client.mapped("census").results())
    client.wait(["calib", "reco", "merge"])
    merged = client.counters("merge").sums["events_out"]
    status = client.status()

print(f"{on_tape} events went in, and {merged} came out")
print(f"{status.files} files took {status.tape.read_files} reads from tape")
sys.exit(merged != on_tape)
