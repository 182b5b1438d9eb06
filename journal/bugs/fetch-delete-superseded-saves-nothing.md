# `--fetch --delete --superseded` said "all verified", and deleted outputs that it had not fetched

A model tester found it in plain use. The fetch took the valid outputs, and the delete the superseded ones. The manual could be read as promising that what is deleted has been saved.

**Fix.** The three together are refused before the cluster is asked, and the message names `--unreplaced`. Two siblings from the same tester's leads went with it: `--manifest` and `--remainder` with one file, where the second overwrote the first, is
refused; and a `wait` whose time runs out before any answer no longer says that the campaigns go on.

**Test.** `tests/cli/test_campaigns_output_options.py`. The script holds with and without its trigger, and the refusal's words were read. **Cost.** A program that gave all three must give two commands.
