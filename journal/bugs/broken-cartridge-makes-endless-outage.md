# One broken cartridge among the samples made any bad file an outage without end

A model tester found it on real processes. It came with [the samples](bad-files-pass-for-an-outage.md).

**How it showed.** A site kept on disk all that it had served, and had a broken cartridge that no campaign wanted. One bad file elsewhere was staged 72 times and never held, while the alarm blamed the site.

**Cause.** Ten samples were taken to be too many to be bad themselves. But files fail by the cartridge, and at such a site those that are not on disk are just the bad ones.

**Fix.** Samples convict the site for more than 240 polls only if they lie on ten cartridges, or are half of all and lie on two. Leaving out `UNAVAILABLE` files was rejected: a library that is down may call every file that.

**A sibling.** The tester guessed, and a test confirmed, that a sample whose stage never ends was chosen again each time. Now every test that does not succeed moves on to the next file.

**Cost.** With fewer samples than that, and nothing served, an outage of over 240 polls holds up to nine tasks, as it did before there were samples. `retry` frees them.

**Tests.** Both in `tests/tape/test_samples.py` fail without the fix. The script and its control hold, and so does that of [the short outage](r17-short-outage-holds-few-files.md).
