# In a failover, `inventory add` succeeded and was silent about open campaigns

Found by a model, on real processes. It breaks K11.

**How it showed.** The leader lost its term while it let six open campaigns take in new files. The add succeeded and named one. The other five had no claims for 1.2 to 1.6 s more, and in one run six staged files were deleted meanwhile, and read again.

**Cause.** `growth.catch_up` took any failure of a look for a passing one, which the routine look would mend, and left it out of the news. That included the end of the leader's own term.

**Fix.** The add confirms that it still leads after the looks. If not, the client repeats it at the next leader, which looks again. A look that fails under a leader that goes on is named in the answer.

**Tests.** The last two in `tests/coordinator/test_growth.py`. The script holds, also with `--control`.

**Cost.** One more append to the log for each change of the inventory.
