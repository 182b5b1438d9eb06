"""What the scripts of this folder share: a cluster with files of chosen sizes, and a few questions."""

import csv
import json
import random
from collections import Counter

import rig

from carousel.client import Client

CAT = ["cat", "{inputs}", ">", "{output}/out"]


def start(cluster, datasets, cap, *init, cartridge=None):
    """`datasets` gives each one's file sizes. Its files are /NAME/f0000 and so on, on its own cartridges."""
    one = () if "--coordinators" in init else ("--coordinators", 1)
    cluster.run("init", "--cap", cap, "--port", 0, *one, *init)
    for name, sizes in datasets.items():
        for number, size in enumerate(sizes):
            cluster.write(f"{name}/f{number:04}", random.Random(f"{name}{number}").randbytes(size))
        cluster.run("library", "ingest", name, "--cartridge-size", cartridge or "1GB")
    cluster.run("up")
    for name in datasets:
        cluster.run("inventory", "add", f"cluster/{name}.csv")


def submit(cluster, name, dataset, command=CAT, keys="", per_task=1, **options):
    inputs = f'[inputs]\ndatasets = ["{dataset}"]\nfiles_per_task = {per_task}'
    return cluster.submit(name, command, f"{keys}\n{inputs}", **options)


def shell(script):
    """The task's inputs are the script's arguments, and $0 is its output folder."""
    return ["sh", "-c", script, "{output}", "{inputs}"]


def worker(cluster, name, slots, *words):
    return cluster.spawn("carousel", "worker", "--name", name, "--slots", slots, *words)


def done(cluster, name, seconds):
    return rig.until(lambda: cluster.books(name)["state"] == "done", seconds, 1)


def on_disk(cluster):
    """The sizes of the files in the nodes' buffers."""
    return [path.stat().st_size for path in cluster.staged() if path.is_file()]


def picture(cluster, name):
    status = cluster.json("status", "--all")
    row = next(c for c in status["campaigns"] if c["name"] == name)
    return (
        f"{name} is {row['state']} with {row['committed']} of {row['tasks']} committed; the buffer "
        f"holds {status['buffer']['staged_bytes']:,} of {status['buffer']['cap_bytes']:,} bytes; "
        f"{sum(p['busy'] for p in status['pools'])} of {sum(p['slots'] for p in status['pools'])} "
        f"slots are busy; why: {json.dumps(row['why']['message'])} {row['why']['commands']}; "
        f"alarms about it: {[a['kind'] for a in status['alarm_details'] if a['subject'] == name]}"
    )


def edit(cluster, old, new):
    """Change cluster.toml, and restart the only coordinator."""
    path = cluster.folder / "cluster/cluster.toml"
    rig.need(old in path.read_text(), f"cluster.toml has no {old!r}")
    path.write_text(path.read_text().replace(old, new, 1))
    cluster.run("down", "c1")
    cluster.run("up", "c1")


def alive(cluster, node):
    try:
        with open(f"/proc/{cluster.pid(node)}/stat") as stat:
            return stat.read().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def last_words(cluster, node):
    return (cluster.folder / f"cluster/logs/{node}.log").read_text()[-330:]


def people(cluster, **groups):
    """An owner's token for each name, in the group given, if any."""
    for group in filter(None, dict.fromkeys(groups.values())):
        cluster.run("group", "set", group)
    for name, group in groups.items():
        cluster.run(
            "token",
            "create",
            name,
            "--role",
            "owner",
            "--to",
            f"as-{name}",
            *["--group", group] * bool(group),
        )


def by(name):
    return {"CAROUSEL_CLUSTER": f"as-{name}"}


def ask(cluster, who, name, files, command=CAT, **keys):
    """Submit one task that reads all these files."""
    with Client(str(cluster.folder / f"as-{who}")) as client:
        client.submit(
            dict(
                name=name,
                command=command,
                inputs=dict(files=files, files_per_task=len(files)),
                **keys,
            )
        )


def names(dataset, first, count):
    return [f"/{dataset}/f{n:04}" for n in range(first, first + count)]


def produce(cluster):
    """Start a production of Pat's, over `raw`, that commits two tasks a second."""
    submit(
        cluster,
        "reco",
        "raw",
        shell('sleep 1; cat "$@" > "$0/out"'),
        'max_running = 2\npools = ["default"]',
        env=by("pat"),
    )
    rig.need(rig.until(lambda: cluster.books("reco")["committed"], 30), "the production runs")


def cartridge_of(cluster, dataset):
    with open(cluster.folder / f"cluster/{dataset}.csv") as rows:
        return next(csv.DictReader(rows))["cartridge"]


def count(cluster, key, prefix):
    """How many of the campaigns whose names begin so have each value of `key`."""
    return Counter(
        c[key] for c in cluster.json("status", "--all")["campaigns"] if c["name"].startswith(prefix)
    )
