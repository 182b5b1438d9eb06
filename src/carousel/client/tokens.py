"""A person's folder: the cluster's addresses, its authority, and a token of their own."""

import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from carousel import config, files
from carousel.config import Site
from carousel.errors import BadInput, Conflict, Forbidden, TooLarge
from carousel.net import security

TOKEN_BYTES = 32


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
    token = security.PERSONAL_PREFIX + secrets.token_hex(TOKEN_BYTES)
    authority = security.authority_files(site, security.AUTHORITY).certificate
    contents = {path: path.read_bytes() for path in (site.folder / config.FILE_NAME, authority)}
    contents[security.token_path(site, "personal")] = f"{token}\n".encode()
    files.make_folder(folder, 0o700)
    for path, data in contents.items():
        copy = folder / path.relative_to(site.folder)
        files.make_folder(copy.parent, 0o700)
        files.write_atomic(copy, data, files.OWNER_ONLY)
    try:
        yield security.digest(token)
    except (BadInput, Conflict, Forbidden, TooLarge):
        shutil.rmtree(folder)
        raise
