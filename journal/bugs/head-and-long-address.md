# A follower answered HEAD with 503, and the error for a long address was not JSON

Found by a model tester.

**Cause.** A follower passed on only GET. And the HTTP library refuses what it cannot parse before any middleware runs.

**Fix.** A follower passes on HEAD too. Each connection is of our own subclass of the library's, which words those refusals as any
other bad input.

**Tests.** `tests/coordinator/test_api.py`.

**Cost.** The subclass leans on a method of aiohttp that is public but not documented. Its version is pinned.
