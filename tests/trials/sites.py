"""Small random sites. A seed picks the layout, the campaigns, the stalls and the cap."""

import dataclasses
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Literal, get_args

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.commands import CampaignSpec, Destination, Route
from carousel.protocol.tape import MAIN, qualified
from carousel.sim.scenario import Campaign, Event, Library, Pool, Scenario, Work, spec_of

Trait = Literal[
    "joins",  # tasks read several neighbouring files
    "strays",  # and some read a file from anywhere
    "hot",  # files that many tasks share
    "tiny",  # a cap of a few tasks' inputs
    "split",  # a buffer in several uneven shares
    "late",  # campaigns that arrive when the buffer is full
    "crowd",  # up to 30 campaigns
    "stalls",  # pools and drives that go down, and bad releases
    "flaky",  # attempts that fail or straggle
    "doomed",  # 2% of the tasks fail for good
    "delivered",  # most campaigns have a destination
]
TRAITS: tuple[Trait, ...] = get_args(Trait)

MEAN_FILE_BYTES = 1_000_000
DOOMED_FRACTION = 0.02
FOR_GOOD = 2**30  # failures
MAX_CAMPAIGNS = 30
OVERLAPPING_TASKS = 12  # of a campaign: each may take a mount of its own
URLS = ("/near", "/far")
# Paths at a destination. The last two take a name, and would give a redo the paths of its root.
OWN = "{output_id}/{file}"
APART, IN_PLACE, CLASHING = "{campaign}/{task}/{file}", "%s/{task}/{file}", "%s/{file}"


@dataclass(frozen=True, slots=True)
class Declaration:
    spec: CampaignSpec
    start_s: float
    inputs: list[list[int]]  # by task
    work: Work
    root: str | None = None  # of a redo
    origins: Sequence[int] = ()  # of a redo: each task's id in the root


@dataclass(frozen=True, slots=True)
class RandomSite:
    scenario: Scenario
    inventory: pa.Table
    sizes: list[int]
    shares: list[int]  # the most that each storage node will stage; together, the cap or more
    campaigns: list[Declaration]
    span_s: float  # arrivals, stalls and faults all fall before this


def draw(rng: Random, traits: Collection[Trait]) -> RandomSite:
    sizes = [
        round(MEAN_FILE_BYTES * rng.lognormvariate(0, 0.5)) for _ in range(rng.randint(12, 90))
    ]
    library = Library(
        inventory="",
        drives=rng.randint(1, 4),
        drive_bytes_per_s=MEAN_FILE_BYTES / rng.choice([2, 8, 20]),
        mount_s=rng.choice([5, 30, 90]),
        unmount_s=5,
        locate_s=1,
        locate_bytes_per_s=10 * MEAN_FILE_BYTES,
    )
    pools = [
        Pool(name=f"p{n}", nodes=rng.randint(1, 3), slots_per_node=rng.randint(1, 4))
        for n in range(rng.randint(1, 2))
    ]
    span_s = 300 + sum(sizes) / library.drive_bytes_per_s / library.drives * rng.uniform(1, 3)
    count = rng.randint(6, MAX_CAMPAIGNS) if "crowd" in traits else rng.randint(1, 4)
    count = max(count, 2 if "late" in traits else 1)
    declared = []
    for number in range(count):
        late = number > 0 and "late" in traits and (number == 1 or rng.random() < 0.8)
        head = Campaign(
            name=f"c{number}",
            tasks="",
            start_s=rng.uniform(0.1, 0.9) * span_s if late else 0,
            pools=[rng.choice(pools).name] if rng.random() < 0.6 else [],
            priority=rng.choice([0, 0, 0, 1, -1]),
            may_step_aside=rng.random() < 0.25,
        )
        share = 1.0 if number == 0 else rng.uniform(0.2, 1) * min(1, 3 / count)
        declared.append(_declare(rng, head, _tasks(rng, len(sizes), share, traits), traits))
    shares, cap_bytes = _buffer(rng, sizes, declared, traits)
    events = _stalls(rng, library, pools, declared, span_s) if "stalls" in traits else []
    scenario = Scenario(Path(), library, cap_bytes, pools, [], events)
    return RandomSite(scenario, _inventory(rng, sizes), sizes, shares, declared, span_s)


def with_libraries(site: RandomSite, rng: Random) -> RandomSite:
    """Deal the cartridges out to unlike libraries, with second copies in any, and long outages."""
    first = site.scenario.library
    others = {
        name: replace(
            first,
            drives=rng.randint(1, 3),
            drive_bytes_per_s=first.drive_bytes_per_s * rng.choice([0.5, 1, 3]),
            mount_s=rng.choice([2, 5, 30]),
        )
        for name in ("east", "west", "north")[: rng.randint(1, 3)]
    }
    libraries, doubled = {MAIN: first} | others, rng.choice([0, 0.5, 1])
    labels, table = site.inventory["cartridge"].to_pylist(), site.inventory
    for column, label, odds in (
        ("cartridge", "{}", 1),
        ("second_cartridge", "copy of {}", doubled),
    ):
        names = {
            old: qualified(rng.choice(list(libraries)), label.format(old))
            for old in dict.fromkeys(labels)
            if rng.random() < odds
        }
        cells = pa.array(map(names.get, labels), pa.string())
        table = table.set_column(table.column_names.index(column), column, cells)
    events = list(site.scenario.events)
    for name in rng.sample(list(others), rng.randint(0, len(others))):
        from_s, to_s = sorted(rng.uniform(0, site.span_s) for _ in range(2))
        count = others[name].drives
        events.append(
            Event(kind="drives_down", from_s=from_s, to_s=to_s, count=count, library=name)
        )
    scenario = dataclasses.replace(site.scenario, others=others, events=events)
    return dataclasses.replace(site, scenario=scenario, inventory=table)


def _inventory(rng: Random, sizes: list[int]) -> pa.Table:
    """Neighbours in the list are written to one cartridge, or striped over a few. A third of the
    sites keep a second copy.
    """
    stripe, per_cartridge = rng.randint(1, 3), rng.randint(3, 20)
    ends: dict[str, int] = {}
    cartridges, positions = [], []
    for file, size in enumerate(sizes):
        cartridge = f"T{file // (stripe * per_cartridge)}.{file % stripe}"
        cartridges.append(cartridge)
        positions.append(ends.get(cartridge, 0))
        ends[cartridge] = positions[-1] + size
    count = len(sizes)
    seconds = [f"copy of {name}" if per_cartridge % 3 == 0 else None for name in cartridges]
    return pa.table(
        {
            "file": pa.array([f"/raw/{file}" for file in range(count)], pa.large_string()),
            "cartridge": cartridges,
            "position": positions,
            "size": sizes,
            "adler32": [NO_CHECKSUM] * count,
            "second_cartridge": pa.array(seconds, pa.string()),
            "second_position": positions,
        }
    )


def _tasks(rng: Random, files: int, share: float, traits: Collection[Trait]) -> list[list[int]]:
    count = max(2, round(files * share))
    first = rng.randint(0, files - count)
    chosen = list(range(first, first + count))
    if rng.random() < 0.4:
        chosen = sorted(rng.sample(range(files), count))
    width = rng.randint(2, 5) if "joins" in traits else 1
    starts = (
        range(min(count, OVERLAPPING_TASKS)) if "overlaps" in traits else range(0, count, width)
    )
    tasks = [chosen[start : start + width] for start in starts]
    hot = rng.sample(range(files), rng.randint(1, 3))
    for inputs in tasks:
        extra = [rng.choice(hot)] if "hot" in traits else []
        extra += [rng.randrange(files)] if "strays" in traits and rng.random() < 0.2 else []
        inputs[:] = dict.fromkeys(inputs + extra)
    return tasks


def _declare(
    rng: Random, head: Campaign, inputs: list[list[int]], traits: Collection[Trait]
) -> Declaration:
    mean_s, flaky = rng.choice([5, 30, 120]), "flaky" in traits
    fails = [rng.choice([1, 1, 2]) if flaky and rng.random() < 0.1 else 0 for _ in inputs]
    if "doomed" in traits:
        doomed = int(DOOMED_FRACTION * len(inputs) + rng.random())
        for task in rng.sample(range(len(inputs)), max(doomed, head.name == "c0")):
            fails[task] = FOR_GOOD
    names = [f"t{task}" for task in range(len(inputs))]
    work = Work(
        pa.table({"task": names, "files": inputs}, schema=TASKS_SCHEMA),
        np.array([mean_s * rng.uniform(0.7, 1.3) for _ in inputs]),
        np.array(fails, np.int32),
        np.array([30.0 if flaky and rng.random() < 0.03 else 1.0 for _ in inputs]),
    )
    spec = replace(spec_of(head), out_of_retries=rng.choice(["hold", "hold", "defer"]))
    if "delivered" in traits and rng.random() < 0.8:
        destination = Destination(
            url=rng.choice(URLS),
            path=rng.choice([APART, IN_PLACE % head.name, OWN]),
            drop=rng.random() < 0.5,
        )
        if "routed" in traits:
            tape = Route(files=("o*",), url="davs://site/tape", until="on_tape")
            disk = Route(files=(rng.choice(["out", "*.log"]),), url="/disk")
            destination = replace(destination, path=OWN, routes=(tape, disk))
        spec = replace(spec, destination=destination)
    return Declaration(spec, head.start_s, inputs, work)


def _buffer(
    rng: Random, sizes: list[int], campaigns: list[Declaration], traits: Collection[Trait]
) -> tuple[list[int], int]:
    largest = max(sum(sizes[file] for file in task) for c in campaigns for task in c.inputs)
    if "tiny" in traits:
        cap_bytes = round(largest * rng.uniform(0.9, 4))
    else:
        cap_bytes = round(3 * largest + sum(sizes) * rng.uniform(0.1, 0.6))
    weights = [rng.uniform(1, 2) for _ in range(rng.randint(2, 4) if "split" in traits else 1)]
    spare = rng.choice([1, 1, 1.5])  # disks larger than the cap let shares move
    return [int(cap_bytes * spare * weight / sum(weights)) + 1 for weight in weights], cap_bytes


def _stalls(
    rng: Random, library: Library, pools: list[Pool], campaigns: list[Declaration], span_s: float
) -> list[Event]:
    pool = rng.choice(pools).name
    kinds = [
        Event(kind="pool_down", from_s=0, to_s=0, pool=pool),
        Event(kind="pool_slow", from_s=0, to_s=0, pool=pool, factor=5),
        Event(kind="campaign_broken", from_s=0, to_s=0, campaign=rng.choice(campaigns).spec.name),
        Event(kind="drives_down", from_s=0, to_s=0, count=rng.randint(1, library.drives)),
    ]
    events = []
    for event in kinds[:1] + rng.sample(kinds[1:], rng.randint(0, 3)):
        from_s = rng.uniform(0.05, 0.6) * span_s
        events.append(replace(event, from_s=from_s, to_s=rng.uniform(from_s, span_s)))
    return events
