"""Made-up views of a cluster of Helix's size, part of the way through its sweep."""

import random

from carousel.protocol import status as s

NOW, DAY_S, TB = 1_800_000_000.0, 86_400, 10**12
CAP_BYTES = 400 * TB


def zeros(view, **fields):
    numbers = {name: 0 for name, kind in view.__annotations__.items() if kind in (int, float)}
    return view(**numbers | fields)


def campaign(name, tasks=20_000_000, **fields):
    done = tasks * 3 // 10
    usual = {
        "state": "running",
        "committed": done,
        "open": tasks - done,
        "running": 1_200,
        "input_bytes": tasks * 2 * 10**9,
        "committed_input_bytes": done * 2 * 10**9,
        "buffer_bytes": 20 * TB,
        "tasks_per_s": 3.5,
        "mean_task_s": None,
        "submitted_at": NOW - 20 * DAY_S,
        "finished_at": None,
        "forecast_at": NOW + 47 * DAY_S,
        "deadline": None,
        "why": s.Why(limit="drives", message="All 24 drives are reading."),
    }
    return zeros(s.CampaignStatus, name=name, tasks=tasks, **usual | fields)


def cartridge_map(count=6_000):
    place = count * 3 // 10
    return s.CartridgeMap(
        names=[f"HX{n:04}" for n in range(count)],
        total_bytes=[7 * TB] * count,
        to_read_bytes=[0 if n < place else (3 if n < place + 24 else 7) * TB for n in range(count)],
        staged_bytes=[TB * (place - 30 <= n < place + 24) for n in range(count)],
    )


def status(campaigns=3):
    drives = [
        s.DriveStatus(
            drive=n, state="reading", cartridge=f"HX{1800 + n}", since=NOW, files=9, bytes=4 * TB
        )
        for n in range(24)
    ]
    others = [campaign(f"skim-{n}", 6_000_000 // n) for n in range(1, campaigns)]
    node = {"url": "", "state": "up", "share_bytes": 33 * TB, "output_limit_bytes": 100 * TB}
    return s.Status(
        at=NOW,
        epoch=3,
        files=20_000_000,
        archive_bytes=40_000 * TB,
        cartridges=6_000,
        campaigns=[campaign("reco", deadline=NOW + 50 * DAY_S), *others],
        buffer=zeros(
            s.BufferStatus, cap_bytes=CAP_BYTES, usable_bytes=CAP_BYTES, staged_bytes=90 * TB
        ),
        tape=s.TapeStatus(
            connected=True,
            drives=drives,
            drive_limit=None,
            queue=[],
            drive_bytes_per_s=7e9 / 24,
            bytes_per_s=6.9e9,
            bytes_to_read=28_000 * TB,
            read_bytes=12_000 * TB,
            read_files=6_000_000,
            mounts=1_824,
            held_cartridges={},
        ),
        pools=[
            s.PoolStatus(
                name="grid", workers=500, slots=20_000, busy=15_000, quarantined=[], drained=[]
            )
        ],
        storage=[
            s.NodeStatus(name=f"s{n}", buffer_bytes=8 * TB, output_bytes=30 * TB, **node)
            for n in range(12)
        ],
        coordinators=[
            s.CoordinatorStatus(name=f"c{n}", role="follower" if n else "leader", sequence=99)
            for n in range(3)
        ],
    )


def history(campaigns, start=NOW - 20 * DAY_S, points=600):
    noise, step_s = random.Random(1), 20 * DAY_S / points
    return [
        s.Sample(
            at=start + n * step_s,
            read_bytes=int((n + noise.random() / 5) * step_s * 6.8e9),
            mounts=3 * n,
            drives_busy=24,
            slots=20_000,
            slots_busy=noise.randrange(14_000, 16_000),
            buffer_bytes=noise.randrange(85, 95) * TB,
            buffer_by_campaign={c.name: c.tasks * 4_000_000 for c in campaigns},
            committed={c.name: c.committed * n // points for c in campaigns},
            tasks={c.name: c.tasks for c in campaigns},
        )
        for n in range(1, points + 1)
    ]
