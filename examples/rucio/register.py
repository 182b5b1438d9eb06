"""Registers a campaign's delivered files with Rucio, from where its last run stopped."""

import argparse
import contextlib
import re
import shelve

from rucio.client import Client as Rucio
from rucio.common.exception import DataIdentifierNotFound, ReplicaNotFound

from carousel.client import Client

# Rucio's stock permissions let no account delete a replica. In this state a replica is no longer
# listed, and the reaper removes it from the catalogue.
BEING_DELETED = "B"


def replicas_of(entry, scope):
    """An output's id is never used again, and neither may a name in Rucio be."""
    files = {file.name: file for file in entry.files}.values()  # one replica of each
    if any(file.adler32 is None for file in files):
        raise SystemExit(f"the output of task {entry.task} was listed with no Adler-32")
    return [
        {
            "scope": scope,
            "name": f"{entry.campaign}.{entry.output_id}.{name_in_rucio(file.name)}",
            "bytes": file.size,
            "adler32": file.adler32,
            "pfn": file.url,
        }
        for file in files
    ]


def name_in_rucio(name):
    """Spell what Rucio does not allow as `--` and its bytes in hex, so that names stay apart."""
    return re.sub(r"[^A-Za-z0-9._-]|-(?=-)", lambda odd: f"--{odd[0].encode().hex()}", name)


def apply(rucio, entry, known, rse, scope, dataset):
    """Keep in the dataset the files that stand. `known` has each output's names, by its id."""
    names = known.get(entry.output_id, [])
    if names is None:  # a tombstone is final
        return
    if entry.event == "delivered" and not names:
        if files := replicas_of(entry, scope):
            rucio.add_replicas(rse=rse, files=files)
        names = known[entry.output_id] = [file["name"] for file in files]
    dids = [{"scope": scope, "name": name} for name in names]
    if entry.event not in ("delivered", "reinstated"):
        for did in dids:
            with contextlib.suppress(DataIdentifierNotFound):  # an event may come twice
                rucio.detach_dids(scope=scope, name=dataset, dids=[did])
            if entry.event == "collected":
                with contextlib.suppress(ReplicaNotFound):
                    rucio.update_replicas_states(rse=rse, files=[did | {"state": BEING_DELETED}])
    elif dids:
        attachment = {"scope": scope, "name": dataset, "dids": dids}
        rucio.attach_dids_to_dids(attachments=[attachment], ignore_duplicate=True)
    if entry.event == "collected":
        known[entry.output_id] = None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign")
    parser.add_argument("rse")
    parser.add_argument("dataset", help="SCOPE:NAME of an open dataset")
    parser.add_argument("--under", default="", metavar="URL", help="only the files at this route")
    parser.add_argument("--cluster", default="cluster")
    given, rucio = parser.parse_args(), Rucio()
    scope, dataset = given.dataset.split(":")
    with Client(given.cluster) as carousel, shelve.open(f"{given.campaign}.rucio") as known:
        while (page := carousel.deliveries(given.campaign, known.get("cursor", "0"))).entries:
            for entry in page.entries:
                entry.files = [file for file in entry.files if file.url.startswith(given.under)]
                apply(rucio, entry, known, given.rse, scope, dataset)
            known["cursor"] = page.cursor
            known.sync()


if __name__ == "__main__":
    main()
