"""A campaign over which leaders have failed is set aside, with all that reads its outputs.

It keeps its claims and its outputs. Only a new leader records this, before it makes its core:
see coordinator/failed_terms.py.
"""

from carousel.core.catalog import history
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.protocol.alarms import Alarm


def apply(root: Campaign, record: r.SetAside | r.TakenUp) -> None:
    if isinstance(record, r.TakenUp):
        root.facts.set_aside = ""
        history.decided(root, record, "taken up again")
        return
    root.facts.set_aside = record.cause
    history.decided(root, record, f"set aside: {record.cause}")
    for member in with_all_made_from(root):  # a result may be what the leaders failed over
        member.facts.floor = max(member.facts.floor, record.floor)


def alarm(root: Campaign) -> Alarm:
    message = (
        f"{root.name} and its steps are set aside, and keep their claims, since two leaders have "
        f"failed over it: {root.facts.set_aside}. Their logs have more"
    )
    commands = f"carousel resume {root.name}", f"carousel cancel {root.name}"
    return Alarm("campaign_set_aside", root.name, message, commands)
