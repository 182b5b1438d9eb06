"""Bad releases and their redos on a live cluster."""

from carousel.client import Client
from tests.support.clusters import Shell, write_files

FILES = 9
EVERYTHING = {"datasets": ["raw"]}


def release(word, gate=None, gated="*"):
    """It writes `word`. The tasks whose inputs match `gated` first wait until `gate` exists."""
    wait = f'case $1 in {gated}) until [ -e "{gate}" ]; do sleep 0.05; done;; esac; ' * bool(gate)
    return ["sh", "-c", f"{wait}echo {word}", "sh", "{input}", ">", "word"]


def start(folder, *options):
    shell = Shell(folder)
    write_files(folder / "raw", FILES, 1_000)
    shell.init("--coordinators", 1, "--slots", 8, "--cap", "1MB", "--time-scale", 2_000, *options)
    with shell.cluster(), Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        yield shell
