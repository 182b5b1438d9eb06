"""What the tasks do. It is sent to the workers, and needs only uproot there."""

import numpy as np
import uproot

Z_GEV = 91.19


def read(path, **options):
    with uproot.open(path) as file:
        return file["Events"].arrays(library="np", **options)


def write(path, events):
    """Write the events, and return how many the file turns out to have."""
    with uproot.recreate(path) as file:
        file["Events"] = events
    return len(read(path)["id"])


def mass(events):
    return events["pt"] * np.sqrt(2 * (np.cosh(events["eta1"] - events["eta2"]) + 1))


def calibrate(task):
    (task.output / "scale.txt").write_text(str(Z_GEV / np.median(mass(read(task.input)))))


def reconstruct(task):
    raw, scale = task.inputs
    events = read(raw)
    events["pt"] = events["pt"] * float(scale.read_text())
    written = write(task.output / "reco.root", events | {"mass": mass(events)})
    task.count(events_in=len(read(raw)["id"]), events_out=written)


def merge(task):
    parts = [read(path) for path in task.inputs]
    events = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    task.count(events_out=write(task.output / "muons.root", events))
