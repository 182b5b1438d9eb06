"""Runs one campaign of one task for each command."""

import _common as c


def run(cluster, commands):
    """By name: 'refused', or the exit code of `wait`."""
    cluster.start(1, init=c.SMALL)
    rest, ends = 'retries = 0\ninputs.datasets = ["raw"]', {}
    for name, command in commands.items():
        if cluster.submit(name, command, rest, must=False).returncode:
            ends[name] = "refused"
    return {name: ends.get(name) or c.wait(cluster, name, 30) for name in commands}
