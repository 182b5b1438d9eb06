"""Checks the URL and the path template of a campaign's destination."""

import re
from pathlib import Path
from urllib.parse import unquote, urlsplit

from carousel.errors import BadInput
from carousel.protocol.commands import Destination
from carousel.protocol.location import GRID_URL, check_fit, is_folder, is_grid, place_of
from carousel.protocol.paths import NOT_NAMES, PLACEHOLDER, PLACEHOLDERS, UNSAFE, is_reserved

SCHEMES = ("s3", "gs", "az")
NAMES = (*PLACEHOLDERS, "dataset")  # that a path may use
NO_REPLACING = (
    "replace_superseded is gone: delivery never replaces a file. Put {output_id} in the "
    "destination's path, and remove superseded files with `carousel collect`"
)


def folder_of(url: str) -> Path | None:
    """None for an object store."""
    if url.startswith("file://"):
        return Path(unquote(url.removeprefix("file://")))
    return Path(url) if is_folder(url) else None


def base_url(url: str) -> str:
    """Give what the URL of each file at this destination begins with."""
    folder = folder_of(url)
    return (folder.as_uri() if folder else url).rstrip("/") + "/"


def check(destination: Destination) -> None:
    """Raise BadInput unless outputs could be delivered there."""
    if destination.replace_superseded:
        raise BadInput(NO_REPLACING)
    for url in destination.urls:
        check_url(url)
    check_template(destination.path)
    check_fit(destination)


def check_url(url: str) -> None:
    folder = folder_of(url)
    if UNSAFE.search(str(folder or url)):
        raise BadInput("the destination has a control character in it")
    if folder and not folder.is_absolute():
        raise BadInput(f"the destination {url!r} must be an absolute path")
    if is_reserved(place_of(url)):
        raise BadInput("the destination is among another's manifests or marks: name another folder")
    if is_grid(url):
        _check_grid(url)
    elif not folder:
        _check_bucket(url)


def check_template(template: str) -> None:
    if UNSAFE.search(template):
        raise BadInput("the destination's path has a control character in it")
    names = PLACEHOLDER.findall(template)
    if unknown := [name for name in names if name not in NAMES]:
        known = ", ".join(f"{{{name}}}" for name in NAMES)
        raise BadInput(f"the destination's path has {{{unknown[0]}}}; it may use {known}")
    if not {"task", "file", "attempt", "output_id"} & set(names):
        raise BadInput("the destination's path needs {task} or {file}, or all would share one")
    if any(part in NOT_NAMES for part in template.split("/")):
        raise BadInput(f"the destination's path {template!r} must be relative, with no '.' or '..'")


def _check_grid(url: str) -> None:
    if "@" in url or "?" in url:
        raise BadInput("the destination holds a secret: put it in an [[endpoint]] of cluster.toml")
    if not re.match(GRID_URL, url):
        raise BadInput(
            f"the destination {url!r} must look like davs://HOST/FOLDER or root://HOST//FOLDER, "
            "with only letters, digits and . _ ~ - in the folders' names. Others go in its path"
        )


def _check_bucket(url: str) -> None:
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise BadInput(f"the destination is not a URL: {error}") from None
    if "@" in parts.netloc or parts.query:
        raise BadInput("the destination holds a secret: put it in the storage nodes' environment")
    if "#" in url or "?" in url:
        raise BadInput(f"the destination {url!r} would end at its # or ?: write them %23 and %3F")
    if url.partition("://")[0] not in SCHEMES or not parts.netloc:
        kinds = ", ".join(f"{scheme}://BUCKET/PREFIX" for scheme in SCHEMES)
        kinds += ", davs://HOST/FOLDER, root://HOST//FOLDER"
        hint = ". An S3 server's address goes in the storage nodes' AWS_ENDPOINT_URL"
        hint *= parts.scheme == "http"
        raise BadInput(f"the destination {url!r} must be a folder, or one of {kinds}{hint}")
    if url.startswith("az://") and not re.fullmatch(r"[\w$.-]+", parts.netloc):
        raise BadInput(
            f"{parts.netloc!r} is no container; the account goes in the nodes' environment"
        )
