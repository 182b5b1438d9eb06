# Dependencies

Every dependency was pinned exactly, so pip replaced a physicist's own packages. A new environment with uproot 5.7,
awkward 2.16, coffea 2026.9, numba 0.68, dask 2027.1, snakemake 9.27, s3fs 2027.1 and rucio-clients 42.1 had
botocore 1.45.11 and packaging 25.0, and our pins were 1.45.13 and 26.4.

Now `pyproject.toml` has ranges, and `requirements.lock` has the old pins. In that environment pip only added
packages. One process imported all eight and submitted over TLS, and `outputs --fetch` gave the right bytes.

| choice | why |
| --- | --- |
| The lock is a file of pip's constraints, which uv writes | Servers need only pip. One file serves each Python, with or without the extras |
| It has no hashes | With them, pip refuses to install a folder in the same call |
| `cryptography` and pyOpenSSL end at the major versions that were run | `net/line.py` uses their private bindings. Importing the client loads neither, but fetching outputs does |
| The client is no package of its own | The ranges were enough |

## Lower bounds

mypy, pointed at an environment with the first guesses (`--python-executable`), found three that were too low:
aiohttp 3.12 lacks `RequestKey`, NumPy 1.26 `unique_counts`, and prometheus-client 0.21 `CONTENT_TYPE_PLAIN_0_0_4`.
Typer before 0.28 lacks `TyperException`. `scripts/try-oldest` runs the tests at the bounds.

A wrong guess: no module imports tomli-w, so it seemed to be needed only by a benchmark. `carousel init` then failed in
the new environment, since msgspec writes TOML with it.

## etcd

Debian 12 has 3.4.23, and conda-forge's newest was 3.4.16. The runs on 3.5 to 3.7 in
[consensus](consensus.md#other-versions-of-etcd) were of an earlier release, so the manual now claims only 3.4.
