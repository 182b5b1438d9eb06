"""What a node is told of an output that it is to deliver."""

from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.state import Catalog
from carousel.core.interface import Commit
from carousel.core.outputs import replacing
from carousel.protocol.commands import Destination
from carousel.protocol.location import place_of
from carousel.protocol.storage import OutputKey, Parcel, Version


def parcel(catalog: Catalog, to: Destination, commit: Commit, name: str, lost: bool) -> Parcel:
    campaign = catalog.campaigns[commit.campaign]
    superseded = [
        _superseded(earlier, old, template, _holders(catalog, earlier, old.task))
        for old in replacing.replaced(campaign, to, commit) or commit.superseded
        for earlier in [catalog.campaigns[old.campaign]]
        for template in _templates(earlier, to)
    ]
    kept = _templates(campaign, to) if commit.leaving else []
    return Parcel(
        OutputKey(commit.campaign, commit.task, commit.attempt),
        name,
        _version(campaign, commit, to.path, []),
        superseded,
        [] if lost else _holders(catalog, campaign, commit.task),
        commit.leaving,
        [_version(campaign, commit, template, []) for template in kept],
    )


def _templates(campaign: Campaign, to: Destination) -> list[str]:
    """Each path that it has had at that place."""
    place = place_of(to.url)
    return list(dict.fromkeys(it.path for it in campaign.destinations if place_of(it.url) == place))


def _holders(catalog: Catalog, campaign: Campaign, task: int) -> list[str]:
    """With the nodes that may have lost the output, and their note of a draft with it."""
    nodes, attempt = catalog.site.nodes, campaign.attempt_at[task]
    former = [node for node, last in campaign.facts.lost_holders.items() if attempt <= last]
    holders = dict.fromkeys([*campaign.holder_at[2 * task : 2 * task + 2], *former])
    return [nodes[node].name for node in holders if node != NO_NODE]


def _version(campaign: Campaign, commit: Commit, template: str, holders: list[str]) -> Version:
    files = [file for file in commit.files if (template, file.name) not in commit.spared]
    return Version(template, campaign.name, commit.attempt, commit.revision, files, holders)


def _superseded(campaign: Campaign, commit: Commit, template: str, holders: list[str]) -> Version:
    """A step's task may have been dissolved, and then has another name than the parcel's."""
    version = _version(campaign, commit, template, holders)
    if campaign.step:
        version.template = template.replace("{task}", campaign.tasks.names[commit.task])
    return version
