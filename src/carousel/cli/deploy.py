"""`carousel deploy-files`: what a site installs beside the program."""

from importlib.resources import files
from pathlib import Path
from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import JsonOption
from carousel.common.files import make_folder, write_atomic
from carousel.errors import Conflict


def deploy_files(
    folder: Annotated[Path, typer.Argument(help="Where to put them.")] = Path("deploy"),
    as_json: JsonOption = False,
) -> None:
    """Write out the systemd units, the pilot scripts and the alert rules. Nothing is replaced."""
    shipped = {
        folder / kind.name / file.name: file.read_bytes()
        for kind in (files("carousel") / "deploy").iterdir()
        for file in kind.iterdir()
    }
    for path, data in shipped.items():
        if path.exists() and path.read_bytes() != data:
            raise Conflict(f"{path} differs from this release's: move it, or name another folder")
    for path, data in shipped.items():
        make_folder(path.parent)
        write_atomic(path, data, 0o777 if data.startswith(b"#!") else 0o666)
    names = sorted(map(str, shipped))
    common.emit({"files": names}, as_json, "\n".join(names))


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.START)(deploy_files)
