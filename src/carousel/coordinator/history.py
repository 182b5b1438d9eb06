"""Keeps the samples that the page's charts draw, from one leader to the next."""

from collections.abc import Iterable

from carousel.protocol.status import Sample
from carousel.protocol.tape import Tally

MAX_SAMPLES = 600


def latest(copies: Iterable[list[Sample]]) -> list[Sample]:
    """Return the copy that reaches furthest. A coordinator that has restarted has an empty one."""
    return max(copies, key=lambda copy: copy[-1].at if copy else 0)


def spacing_s(samples: list[Sample]) -> float:
    return (samples[-1].at - samples[0].at) / MAX_SAMPLES if samples else 0


def add(samples: list[Sample], sample: Sample, tallies: Iterable[Tally]) -> None:
    """Append the sample, with counters that go on from the last one's.

    They go by the tape services' tallies, since no leader sees what is read while there is none.
    """
    last = samples[-1] if samples else None
    sample.read_bytes, sample.mounts = (last.read_bytes, last.mounts) if last else (0, 0)
    sample.counted = dict(last.counted) if last else {}
    for tally in tallies:
        run, read_bytes, mounts = sample.counted.get(tally.service, (tally.run, 0, 0))
        sample.read_bytes += tally.read_bytes - read_bytes * (run == tally.run)
        sample.mounts += tally.mounts - mounts * (run == tally.run)
        sample.counted[tally.service] = tally.run, tally.read_bytes, tally.mounts
    samples.append(sample)
    if len(samples) > MAX_SAMPLES:
        for dropped, kept in zip(samples[1::2], samples[2::2], strict=False):
            kept.leaderless_s += dropped.leaderless_s
        del samples[1:-1:2]
