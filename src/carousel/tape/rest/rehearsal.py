"""What a rehearsal needs to run through the REST gateway, against the simulated site."""

import math
import secrets
import sys
from collections import Counter
from pathlib import Path

import msgspec

from carousel.common import eventlog, files
from carousel.config import LibraryConfig, RestConfig, TapeConfig
from carousel.tape import journal as journals
from carousel.tape.gateway import record
from carousel.tape.logs import GATEWAY_LOG, SITE_LOG
from carousel.tape.rest import dialects
from carousel.tape.rest.server import HOST
from carousel.tape.simulator.cartridge import Shelf

TOKEN_FILE, LIBRARY_FILE = "site.token", "site.toml"
STAGED_PER_DRIVE_S = 5_400  # of its streaming, at full scale
STAGED_FILES_PER_DRIVE = 8  # of the largest size
PIN_WALL_S = 600  # outlasts a gateway that is killed or paused
CACHE_FACTOR = 4  # room for the pins of lost replies


def prepare(
    cluster_folder: Path, library: LibraryConfig, dialect: str, port: int, journal: Path
) -> tuple[RestConfig, list[str]]:
    """The cluster's [tape] table, and the command of the site. The cartridges must be there."""
    dialects.named(dialect)
    folder = (cluster_folder / library.path).resolve()
    shelf = Shelf(folder)
    largest_bytes = max(max(shelf.open(label).index.lengths) for label in shelf.labels())
    drive_bytes = int(STAGED_PER_DRIVE_S * library.drive_bytes_per_s / library.size_scale)
    staged_bytes = library.drives * max(drive_bytes, STAGED_FILES_PER_DRIVE * largest_bytes)
    files.write_atomic(folder / TOKEN_FILE, secrets.token_hex().encode(), files.OWNER_ONLY)
    given = {key: value for key, value in msgspec.to_builtins(library).items() if value is not None}
    files.write_atomic(folder / LIBRARY_FILE, msgspec.toml.encode(given | {"path": "."}))
    costs = {key: value for key, value in given.items() if key in TapeConfig.__struct_fields__}
    costs.pop("reorders", None)  # a site always does
    config = RestConfig(
        url=f"http://{HOST}:{port}",
        staged_bytes=staged_bytes,
        token_file=str(folder / TOKEN_FILE),
        disk_lifetime_s=math.ceil(PIN_WALL_S * library.time_scale),
        **costs,
    )
    options = {
        "--library": folder / LIBRARY_FILE,
        "--token-file": folder / TOKEN_FILE,
        "--dialect": dialect,
        "--port": port,
        "--cache": CACHE_FACTOR * staged_bytes,
        "--journal": journal.resolve(),
    }
    words = [f"{option}={value}" for option, value in options.items()]
    return config, [sys.executable, "-m", "carousel", "library", "serve", "--reread", *words]


def leftovers(journal: Path) -> dict[str, object]:
    """The site's own count of pins, against the gateway's record, once both have stopped."""
    rows = [row for row in eventlog.read(journal, SITE_LOG) if len(row) == 2]
    left = Counter(path for kind, path in rows if kind == "pin_left")
    twice = sum(kind == "released_twice" for kind, _ in rows)
    folders = {row[1] for row in eventlog.read(journal, GATEWAY_LOG) if row[0] == "data"}
    recorded = [pin for folder in folders for pin in record.pins(Path(folder))]
    reported = Counter(pin.path for pin in recorded if pin.state != "held")
    unreported = left - reported
    return {
        "ok": not unreported and not twice,
        "pins_left": left.total(),
        "reported_as_reply_lost": reported.total(),
        "pins_left_unreported": unreported.total(),
        "released_twice": twice,
        "reads_never_copied": journals.site_tables(journal, 0)[1]["copy"].null_count(),
    }
