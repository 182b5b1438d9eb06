"""A real Rucio server on loopback, with PostgreSQL, since SQLite cannot hold a file's parents.

The server has an environment of its own, in `.venv/rucio`, which `.ci/run` makes.
"""

import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from carousel.net import ports
from tests.support.batch_systems import until

SCOPE, RSE = "helix", "HELIX_DISK"
CONFIG = """[common]
loglevel = WARNING
[client]
rucio_host = http://127.0.0.1:{port}
auth_host = http://127.0.0.1:{port}
auth_type = userpass
username = tester
password = secret
account = root
auth_token_file_path = {home}/token
[database]
default = postgresql+psycopg://rucio@127.0.0.1:{database_port}/postgres
[bootstrap]
userpass_identity = tester
userpass_pwd = secret
userpass_email = tester@example.org
[alembic]
cfg = {home}/etc/alembic.ini
[policy]
permission = generic
schema = generic
[api]
endpoints = accounts, auth, dids, ping, replicas, rses, scopes
"""
ALEMBIC = """[alembic]
script_location = rucio.db.sqla:migrate_repo
sqlalchemy.url = postgresql+psycopg://rucio@127.0.0.1:{database_port}/postgres
[loggers]
keys = root
[handlers]
keys =
[formatters]
keys =
[logger_root]
handlers =
"""
BUILD = (
    "from rucio.db.sqla.util import *; build_database(); create_base_vo(); create_root_account()"
)
APP = "rucio.web.rest.flaskapi.v1.main:application"


@contextmanager
def rucio_server(storage: Path) -> Iterator[object]:
    """Yield a client, and have others find the server too. The RSE is the folder `storage`."""
    python = Path(sys.prefix, "rucio/bin/python")
    postgres = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
    if not (python.exists() and postgres):
        pytest.skip("the Rucio server or PostgreSQL is not installed")
    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rucio")))
        stack.enter_context(pytest.MonkeyPatch.context()).setenv("RUCIO_HOME", str(home))
        places = {"home": home, "port": ports.free_port(), "database_port": ports.free_port()}
        (home / "etc").mkdir()
        (home / "etc/rucio.cfg").write_text(CONFIG.format(**places))
        (home / "etc/alembic.ini").write_text(ALEMBIC.format(**places))
        log = stack.enter_context((home / "log").open("w"))
        how = {"stdout": log, "stderr": log, "cwd": home}
        unprivileged = {"user": "nobody"} if os.getuid() == 0 else {}  # PostgreSQL refuses root
        home.chmod(0o777)
        data = "-D", home / "data"
        words = [postgres / "initdb", *data, "-U", "rucio", "-E", "UTF8", "--no-sync"]
        subprocess.run(words, check=True, **how, **unprivileged)
        address = "-h", "127.0.0.1", "-p", str(places["database_port"])
        _start(stack, [postgres / "postgres", *data, *address, "-F", "-k", ""], how | unprivileged)
        until(lambda: not subprocess.run([postgres / "pg_isready", *address], **how).returncode)
        subprocess.run([python, "-c", BUILD], check=True, **how)
        words = [python, "-m", "flask", "--app", APP, "run", "--port", str(places["port"])]
        _start(stack, words, how)
        until(lambda: _listens(places["port"]))
        yield _with_a_site(storage)


def _start(stack: ExitStack, words: list, how: dict) -> None:
    process = stack.enter_context(subprocess.Popen(words, **how))
    stack.callback(process.terminate)


def _listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def _with_a_site(storage: Path) -> object:
    from rucio.client import Client
    from rucio.common.config import clean_cached_config

    clean_cached_config()
    rucio, use = Client(), {"read": 1, "write": 1, "delete": 1}
    rucio.add_scope("root", SCOPE)
    rucio.add_rse(RSE, deterministic=False)
    protocol = {"scheme": "file", "hostname": "localhost", "port": 0, "prefix": str(storage)}
    protocol |= {"impl": "rucio.rse.protocols.posix.Default", "domains": {"lan": use, "wan": use}}
    rucio.add_protocol(RSE, protocol)
    return rucio
