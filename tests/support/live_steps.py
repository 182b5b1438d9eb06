"""Chains of steps on a live cluster."""

from carousel.client import Client
from tests.support.clusters import Shell

RUNS = {"a": 5, "b": 3}
NAMES = sorted(f"{run}{n}" for run, count in RUNS.items() for n in range(count))
MERGE = ["cat", "{inputs}", ">", "merged"]


def reco(word, pad_bytes=0):
    """Each output is a line with the input's name and `word`, and a log."""
    script = (
        f'echo "$(cat "$1") {word}" > "$2/line.txt"; head -c {pad_bytes + 1} /dev/zero > "$2/log"'
    )
    return ["sh", "-c", script, "sh", "{input}", "{output}"]


def start(folder, runs, *options):
    shell = Shell(folder)
    shell.init("--coordinators", 1, "--slots", 8, "--cap", "1MB", "--time-scale", 2_000, *options)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        for run, count in runs.items():
            (folder / run).mkdir()
            for n in range(count):
                (folder / run / f"{run}{n}").write_text(f"{run}{n}")
            shell.client.add_inventory(folder / shell.json("library", "ingest", run)["inventory"])
        yield shell


def parent(carousel, name, command=None, **keys):
    carousel("submit", carousel.campaign(name, command or reco("good"), {"datasets": "*"}, **keys))


def step(carousel, name, of, command=MERGE, status=0, keys=None, **inputs):
    file = carousel.campaign(name, command, {"outputs_of": of, **inputs}, **(keys or {}))
    return carousel("submit", file, status=status)


def merged(carousel, name):
    """The lines of each task's output."""
    carousel("outputs", name, "--fetch", name, "--overwrite")
    paths = (carousel.folder / name).glob("*/merged")
    return {path.parent.name: path.read_text().splitlines() for path in paths}


def lines(outputs):
    return sorted(line for its in outputs.values() for line in its)


def writing(word, *names):
    script = "; ".join(f'echo "$(cat "$1") {word}" > "$2/{name}"' for name in names)
    return ["sh", "-c", script, "sh", "{input}", "{output}"]
