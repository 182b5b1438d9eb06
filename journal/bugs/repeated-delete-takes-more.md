# A repeated delete took outputs that had been superseded since

A model tester found it on real processes. The same `DeleteOutputs`, sent again after another redo, deleted five more
outputs.

**Cause.** `through` bounded the commits, but whether an output is superseded, delivered or read was judged as of now.

**Fix.** A delete that reaches its end is recorded (`DeleteEnded`), and its repeats take nothing. For a redo that comes
while `outputs --delete --superseded` asks, the command passes the count that it showed as `at_most`, and is refused if
there are more.

**Test.** `tests/coordinator/test_calls.py`, `test_a_repeated_delete_takes_nothing_more` and
`test_a_delete_takes_no_more_than_its_question_counted`. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** A record for each delete. A program that wants the outputs that were kept must make a new dry run.

**On the way.** Taking only what was superseded by `through` would be exact, but the catalog does not know when each
output was superseded, and that would leave delivery and steps. A `through` past the log's end is not recorded: programs
may use it for "all, now".
