"""Gives each output its paths at a destination, and describes it for nodes and manifests."""

from collections.abc import Sequence
from itertools import product
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import NONE
from carousel.core.catalog.task_datasets import TaskDatasets
from carousel.core.interface import Commit
from carousel.core.outputs.replicas.needs import Tasks
from carousel.protocol import paths
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.commands import Routes
from carousel.protocol.delivery import Arrival, DeliveryItem, Entry, Event, ListedFile, ListedFolder
from carousel.protocol.location import place_of
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import OutputFile

REDONE = "redone/{output_id}/"  # goes before a template that would give a redo's outputs old paths
_Listed = TypeVar("_Listed", ListedFile, ListedFolder)


def _remade(campaign: Campaign, tasks: Tasks, template: str) -> NDArray[np.bool_]:
    """Tell which of these outputs the template might give the paths of an earlier one."""
    if is_unique(template):
        return np.zeros(len(tasks), np.bool_)
    is_later = np.asarray(tasks >= campaign.facts.replacing_from)
    if not (step := campaign.step):
        return is_later & (campaign is not campaign.root and "{campaign}" not in template)
    if "{task}" in template:  # the successors of a dissolved task have new names
        return np.asarray(is_later & (step.previous.values[tasks] != NONE))
    return is_later & (tasks >= step.first_repeat)


def _may_detour(campaign: Campaign, template: str) -> bool:
    """Tell whether the template might give outputs the paths of some that a restore forgot."""
    return campaign.root.facts.manifests_read is not None and not is_unique(template)


def is_unique(template: str) -> bool:
    """Tell whether no other output can get the same paths, even after a restore."""
    return "{output_id}" in template or "{attempt}" in template


def _aside(campaign: Campaign, tasks: Tasks, template: str) -> NDArray[np.bool_]:
    """Tell which of these outputs may have gone under REDONE."""
    return _remade(campaign, tasks, template) | _may_detour(campaign, template)


def _templates(campaign: Campaign) -> list[str]:
    """Give each template that the campaign has had at its present place."""
    here = (it.path for it in campaign.destinations if place_of(it.url) == campaign.place)
    return list(dict.fromkeys(here))


def have_ids(campaign: Campaign, tasks: Tasks) -> NDArray[np.bool_]:
    """Tell which of these outputs may have paths there with their own ids."""
    masks = [_aside(campaign, tasks, it) | ("{output_id}" in it) for it in _templates(campaign)]
    return np.asarray(np.any(masks, axis=0))


def removable(campaign: Campaign, task: int) -> list[str]:
    """Give the templates of those paths."""
    own = (
        REDONE * bool(_aside(campaign, np.array([task]), it)[0]) + it for it in _templates(campaign)
    )
    return [template for template in own if "{output_id}" in template]


def may_move(campaign: Campaign) -> bool:
    """Tell whether `inventory correct` can change the paths that its outputs are given."""
    return any("{dataset}" in there.path for there in campaign.destinations)


def moved(catalog: Catalog, campaign: Campaign, entries: list[Entry]) -> list[Entry]:
    """Pick the entries whose files are removable, and not at the paths that they would get now."""
    entries = [it for it in entries if it.files and it.output_id in it.files[0].path]
    datasets = datasets_of(catalog, campaign, [it.task_id for it in entries]) if entries else []

    def has_moved(it: Entry, dataset: str) -> bool:
        key, first = OutputKey(campaign.id, it.task_id, it.attempt), it.files[0]
        facts = it.output_id, it.campaign, it.task, it.revision, [OutputFile(first.name, 0)]
        delivery_item = DeliveryItem(key, *facts, removable(campaign, it.task_id), dataset=dataset)
        return all(
            paths.paths_of(delivery_item, each) != [first.path] for each in delivery_item.templates
        )

    return [it for it, dataset in zip(entries, datasets, strict=True) if has_moved(it, dataset)]


def delivery_items(
    catalog: Catalog, campaign: Campaign, commits: Sequence[Commit], template: str = ""
) -> list[DeliveryItem]:
    """Pack these outputs, with no holders. Releases before 0.4.0 used the bare template."""
    tasks, template = [it.task for it in commits], template or campaign.destinations[-1].path
    names = campaign.tasks.names.take(tasks) if tasks else []
    remade = _remade(campaign, np.array(tasks, np.int64), template).tolist()
    wanted = tasks and may_move(campaign)
    datasets = datasets_of(catalog, campaign, tasks) if wanted else [""] * len(tasks)
    detour = (REDONE + template) * _may_detour(campaign, template)
    return [
        DeliveryItem(
            OutputKey(commit.campaign, commit.task, commit.attempt),
            paths.output_id(commit.attempt, commit.at, commit.seconds),
            campaign.name,
            name,
            commit.revision,
            commit.files,
            [REDONE + template] * again + [template],
            dataset=dataset,
            detour="" if again else detour,
            tree=commit.tree,
        )
        for commit, name, again, dataset in zip(commits, names, remade, datasets, strict=True)
    ]


def as_delivered(
    catalog: Catalog, campaign: Campaign, commits: Sequence[Commit], template: str
) -> list[DeliveryItem]:
    """Pack these outputs with the paths that a delivery under the template may have given them.
    One that went under REDONE gets no plain path, since another's file may be there.
    """
    for delivery_item in (packed := delivery_items(catalog, campaign, commits, template)):
        _add_former_datasets(catalog, campaign, delivery_item)
        delivery_item.templates += filter(None, [delivery_item.detour])
        if len(delivery_item.templates) > 1 and _went_aside(campaign, delivery_item):
            delivery_item.templates.remove(template)
    return packed


def _went_aside(campaign: Campaign, delivery_item: DeliveryItem) -> bool:
    """Tell whether an output with a path under REDONE cannot be trusted to have the plain one.

    The flags do not say which template they are of. Only a release before 0.4.0 put a remade output
    at its predecessor's path, and a flag shows that only if no template gives it a plain path now.
    """
    task = np.array([delivery_item.key.task])
    flags = int(campaign.flags[delivery_item.key.task])
    if not flags & TaskFlag.AT_PLAIN_PATH:
        return bool(flags & (TaskFlag.AT_OWN_PATH | TaskFlag.ONCE_DELIVERED))
    plain = {it.path for it in campaign.destinations if "{output_id}" not in it.path}
    return not delivery_item.detour and not all(_remade(campaign, task, it)[0] for it in plain)


def _add_former_datasets(catalog: Catalog, campaign: Campaign, delivery_item: DeliveryItem) -> None:
    root = campaign.root
    if may_move(campaign) and TaskDatasets.of(root, catalog.files.datasets).follows_corrections:
        keys = root.versions.keys(campaign, np.array([delivery_item.key.task]))
        (first,) = root.versions.first_files(keys).tolist()
        delivery_item.former_datasets = catalog.files.datasets.former(first)


def seek_everywhere(catalog: Catalog, campaign: Campaign, delivery_item: DeliveryItem) -> None:
    """Have the output looked for under each template and dataset that it has had. An earlier place
    will do only for one that was dropped, and so is not owed to the present one.
    """
    task = np.array([delivery_item.key.task])
    _add_former_datasets(catalog, campaign, delivery_item)
    for there in campaign.destinations:
        if place_of(there.url) == campaign.place:
            known = delivery_item.templates
        elif campaign.undropped(task)[0]:
            known = delivery_item.elsewhere.setdefault(there.url, [])
        else:
            continue
        known += [it for it in (there.path, REDONE + there.path) if it not in known]


def datasets_of(catalog: Catalog, campaign: Campaign, tasks: list[int]) -> list[str]:
    root = campaign.root
    keys = root.versions.keys(campaign, np.array(tasks, np.int32))
    return TaskDatasets.of(root, catalog.files.datasets).take(root, keys)


def holders(catalog: Catalog, campaign: Campaign, task: int) -> list[str]:
    """Name the output's holders, and the nodes that may have lost it in the middle of a write."""
    nodes, attempt = catalog.site.nodes, campaign.attempt_at[task]
    former = [node for node, last in campaign.facts.lost_holders.items() if attempt <= last]
    found = dict.fromkeys([*campaign.holder_at[2 * task : 2 * task + 2], *former])
    return [nodes[node].name for node in found if node != NO_NODE]


def routings(campaign: Campaign) -> list[Routes]:
    """Give each set of routes that the campaign has had."""
    return list(dict.fromkeys(there.routes for there in campaign.destinations))


def tombstone(campaign: Campaign, listed: Entry) -> Entry:
    """Make the tombstone of a delivery. Files stay at a route that the campaign has left."""
    routes = {place_of(it.url): it.url for it in campaign.destinations[-1].routes}
    routes |= {campaign.place: ""}

    def present(its: list[_Listed]) -> list[_Listed]:
        found = ((routes.get(place_of(it.route)) if it.route else "", it) for it in its)
        once = {(url, it.path): replace(it, route=url) for url, it in found if url is not None}
        return list(once.values())

    files, folders = present(listed.files), present(listed.empty_folders)
    return replace(listed, event="collected", files=files, empty_folders=folders, executables=[])


def delivered(delivery_item: DeliveryItem, arrival: Arrival, routes: Routes) -> Entry:
    """Make the line that lists an output where it has arrived."""
    if arrival.dataset is not None:
        delivery_item = replace(delivery_item, dataset=arrival.dataset)
    return entry("delivered", delivery_item, [arrival.template], arrival.adler32s, [routes])


def entry(
    event: Event,
    delivery_item: DeliveryItem,
    templates: Sequence[str] = (),
    adler32s: Sequence[int] = (),
    routed: Sequence[Routes] = ((),),
) -> Entry:
    """Make a line of a manifest. It lists the output's files under each of the templates, wherever
    each set of routes takes them.
    """
    sums = {n: f"{adler32:08x}" for n, adler32 in enumerate(adler32s) if adler32 != NO_CHECKSUM}
    its, files, folders = delivery_item.files, list[ListedFile](), list[ListedFolder]()
    for template, routes in product(templates, routed):
        folders += paths.empty_folders(delivery_item, template, routes)
        found = paths.paths_of(delivery_item, template)
        files += (
            ListedFile(
                its[n].name, found[n], its[n].size, its[n].sha256.hex(), sums.get(n), "", url
            )
            for url, share in paths.shares([file.name for file in its], routes).items()
            for n in share
        )
    key, names = (
        delivery_item.key,
        (delivery_item.output_id, delivery_item.campaign, delivery_item.task),
    )
    executables = delivery_item.tree.executables if files else []
    return Entry(
        event, *names, key.task, key.attempt, delivery_item.revision, files, folders, executables
    )
