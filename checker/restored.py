"""What a client finds in a cluster that has been restored from a backup."""

import msgspec

from carousel.client import Client
from carousel.protocol.commands import ChangeCampaign
from checker.history import PRODUCED
from checker.load import fetch
from checker.local import until
from checker.poll import winners


def look(client: Client) -> dict:
    """Lets every campaign end, and gives its winners, a fetch of them, and the audit."""

    def settled() -> bool:
        status = client.status()
        return not status.buffer.files and all(c.finished_at for c in status.campaigns)

    for campaign in client.status().campaigns:
        if campaign.state in ("paused", "suspended"):
            client.command(ChangeCampaign(campaign=campaign.name, verb="resume"))
    until(settled, "the restored campaigns to end")
    names = [c.name for c in client.status().campaigns if not c.name.startswith(PRODUCED)]
    campaigns = {n: {"winners": winners(client.manifest(n)), **fetch(client, n)} for n in names}
    return {"campaigns": campaigns, "problems": msgspec.to_builtins(client.audit().problems)}
