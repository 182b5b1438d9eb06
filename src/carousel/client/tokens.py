"""A person's folder: the cluster's addresses, its authority, and a token of their own."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from carousel import config
from carousel.common import files
from carousel.config import Site
from carousel.errors import BadInput, Conflict, Forbidden, TooLarge
from carousel.net import security


@contextmanager
def personal_folder(site: Site, folder: Path) -> Iterator[str]:
    """Gives the token's digest. The token is on disk before the cluster hears of it, so that a
    repeat uses the same one. A new folder goes again if the cluster refuses it.
    """
    if folder.exists():
        if not (folder / "secrets/personal.token").exists():
            raise Conflict(f"{folder} exists already: name a new folder")
        yield security.digest(security.token(Site(folder), "personal"))
        return
    token = security.new_personal_token()
    authority = security.authority_files(site, security.AUTHORITY).certificate.read_bytes()
    write_folder(folder, (site.folder / config.FILE_NAME).read_bytes(), authority, token)
    try:
        yield security.digest(token)
    except (BadInput, Conflict, Forbidden, TooLarge):
        shutil.rmtree(folder)
        raise


def write_folder(folder: Path, cluster_toml: bytes, authority: bytes, token: str) -> None:
    files.make_folder(folder, 0o700)
    files.write_atomic(folder / config.FILE_NAME, cluster_toml, files.OWNER_ONLY)
    files.make_folder((site := Site(folder)).secrets, 0o700)
    certificate = security.authority_files(site, security.AUTHORITY).certificate
    files.write_atomic(certificate, authority, files.OWNER_ONLY)
    files.write_atomic(
        security.token_path(site, "personal"), f"{token}\n".encode(), files.OWNER_ONLY
    )
