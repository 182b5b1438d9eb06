"""Finds the servers that a scan must list, since an XRootD manager hands a listing to only one."""

import contextlib
from pathlib import Path

from carousel.common.units import count
from carousel.config import XrootdConfig
from carousel.errors import BadInput, Unavailable
from carousel.tape.gateway.adapter import NotDone, Refused, ReplyLost
from carousel.tape.scan import Start
from carousel.tape.sites.xrootd import XrootdAdapter

ADVICE = (
    "A scan lists every data server behind `url`. Put this right and scan again, or list the files "
    "in a table. If all those servers show the same files, set `one_namespace = true` in [tape]"
)


async def starts(start: Start, cluster: Path) -> list[Start]:
    """Return `start` itself, or a start at each data server that exports its folder."""
    if not isinstance(start.config, XrootdConfig) or start.config.one_namespace:
        return [start]
    async with contextlib.aclosing(XrootdAdapter(start.config, cluster)) as site:
        if not await site.redirects_listing(path := site.path_of(start.folder)):
            return [start]
    what = f"{start.config.url} redirects its listings, but"
    try:
        found = await _under(start.config, path, cluster)
    except (NotDone, ReplyLost) as failure:
        raise Unavailable(f"{what} {failure}. {ADVICE}") from None
    except Refused as refusal:
        raise BadInput(f"{what} {refusal}. {ADVICE}") from None
    every = [start._replace(config=it) for it in found]
    for at in every:
        if not await lacks_folder(at, cluster):
            return every
    raise BadInput(f"{what} no data server of {start.config.server} has {path}. {ADVICE}")


def doubt(start: Start, named: list[Start]) -> str:
    """Say why these may not be all the data servers. A manager forgets a server that is down, and
    no answer shows that, so only the site's own number can vouch for the list.
    """
    if not isinstance(config := start.config, XrootdConfig) or named == [start]:
        return ""
    if len(named) == config.data_servers:
        return ""
    what = f"the manager names {count(len(named), 'data server')} for this folder"
    if config.data_servers is None:
        return (
            f"{what}, and leaves out any that have been down for long. Ask the site how many hold "
            "these files, and set `data_servers` to that number in [tape]"
        )
    return (
        f"{what}, and `data_servers` is {config.data_servers}. One may be down, or export only a "
        "deeper folder. Scan again when all are up, or correct the number"
    )


async def lacks_folder(at: Start, cluster: Path) -> bool:
    """Say whether a data server answers that it has no such folder."""
    if not isinstance(at.config, XrootdConfig):
        return False
    async with contextlib.aclosing(XrootdAdapter(at.config, cluster)) as server:
        return await server.lacks(server.path_of(at.folder))


async def _under(top: XrootdConfig, path: str, cluster: Path) -> list[XrootdConfig]:
    """Return the data servers that export a path, at any depth under a manager."""
    found, seen, managers = list[XrootdConfig](), {top.server}, [top]
    while managers:
        async with contextlib.aclosing(XrootdAdapter(managers.pop(), cluster)) as manager:
            for config, is_manager in await manager.members(path):
                if config.server not in seen:
                    seen.add(config.server)
                    (managers if is_manager else found).append(config)
    return found
