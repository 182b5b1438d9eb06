"""Chooses the gateway's adapter by `kind` in `[tape]`."""

from collections.abc import Sequence
from pathlib import Path

from carousel.config import AnyGatewayConfig, CommandsConfig, RestConfig, XrootdConfig
from carousel.tape.gateway.adapter import Adapter
from carousel.tape.rest.adapter import RestAdapter
from carousel.tape.sites.commands import CommandsAdapter
from carousel.tape.sites.xrootd import XrootdAdapter


def adapter_for(config: AnyGatewayConfig, folder: Path, own: Sequence[Path] = ()) -> Adapter:
    """Call it inside the event loop. It stages nothing under `own`: see `Site.own_paths`."""
    if isinstance(config, RestConfig):
        return RestAdapter(config, folder)
    if isinstance(config, XrootdConfig):
        return XrootdAdapter(config, folder)
    if isinstance(config, CommandsConfig):
        return CommandsAdapter(config, folder, own)
    from carousel.tape.sites.s3 import S3Adapter  # botocore is slow to import

    return S3Adapter(config, folder)
