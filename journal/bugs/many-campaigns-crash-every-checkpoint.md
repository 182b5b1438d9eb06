# After some thousands of campaigns, every checkpoint ended the leader

A model tester found it on real processes. A checkpoint names a bulk file for each change of the inventory, and two or
three for each campaign there has ever been. Past 20,000 the log was never trimmed again, and there was no way back.

**Cause.** `BaseTerm._check` raised an error that `Checkpoints.run` did not catch, and nothing kept the catalog under
the limit.

**Fix.** A checkpoint may name 60,000, which is what one request to etcd holds, so a catalog that was stuck goes on.
From 55,000, `submit` and `inventory add` are refused, and the rest is left for redos, corrections and the ledger. A
checkpoint that fails raises an alarm. Small bulk files are read and not mapped, since a process may have only some
65,000 mappings.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_catalog_with_its_limit_of_bulk_files_takes_no_more_and_goes_on`;
`tests/coordinator/test_troubles.py`, `test_a_chore_that_fails_raises_an_alarm_until_it_works`;
`tests/consensus/test_term_many_blobs.py`, on etcd. It fails on e457525. The tester's script now holds, and so does its
control. With its 6,800 campaigns, the first checkpoint took 93 s on a busy machine, and the next 0.7 s.

**Cost.** A limit remains, and is now stated: ten weeks of an `inventory add` every five minutes use about 20,000.

**On the way.** One bulk file that lists the others would lift the limit, but collection, backups and joining members
all go by the names in the checkpoint itself. Old files are not merged.
