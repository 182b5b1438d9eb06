# A `timeout` that ran out was excused, and so was a stage that ended itself

**Found** by a model tester. Under `timeout 2 reco.sh | sort`, a script with `trap 'kill 0' TERM` committed 2 of 6 events. So did a stage whose subshell ran `kill $$`.

**Cause.** Any signal from another of the command's processes meant "told to end", even one that was ignored, or came from the stage's own child.

**Fix.** An ignored signal excuses nothing. One from a descendant counts as the process's own. That is settled when it is sent, since the sender may be gone when it arrives.

**Test.** Five more of the broken scripts in `tests/worker/test_roles.py`.

**Wrong guess.** That the first rule is enough. `timeout` signals its child before it ignores `TERM` itself, so the echo can come first.

**Cost.** A job that is ended on purpose by its own watchdog now needs `may_fail`, as a `timeout` does.

**A wrong test.** The script that sends `ALRM` to `timeout` came with this fix, so 0.4.0 has no form of it. At first it sent that at once, and one run hung.
With no worker at all, `strace -e inject=clone:delay_exit=500000 timeout 60 sh s` shows why: if the signal comes before `fork` has returned, `timeout` 9.1 exits with 143 and signals nobody, so the child loops for ever.
The script now waits until `timeout` sleeps. What the test asserts is unchanged.
