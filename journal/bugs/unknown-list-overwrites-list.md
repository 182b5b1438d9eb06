# A refused `submit` wrote its unknown names over the very list that it had read

A model tester found it on real processes. A campaign's `list` was the `reco.unknown.txt` of an earlier try, and five names became one.

**Cause.** Whatever had that name was replaced. **Fix.** The list that was read never is: the names then go to `reco.unknown.2.txt`, and the answer says so. Naming the file after the campaign, as suggested, would
have moved it for scripts that rely on today's name. **Siblings.** `--unknown-to` a pipe or `/dev/null` put a plain file in its place; those are now written to. Odd names in that list are quoted, so that it reads back.

**Test.** `tests/client/test_fetching.py`, `test_the_unknown_names_replace_neither_the_list_nor_a_pipe`, which fails on e457525. The tester's script now holds, with its trigger and without.
