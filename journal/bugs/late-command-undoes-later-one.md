# A command that the client had given up and sent again arrived late, and undid the commands after it

A model tester found it on real processes. Packets between a client and the leader were dropped for 13 s. The client
repeated each call through a follower, and went on. When the network healed, TCP delivered the first copies too: a
campaign ran a replaced command, a resumed one was suspended, and outputs were deleted as intermediates.

**Cause.** A request had no identity. Commands are idempotent only while nothing comes between the two copies.

**Fix.** Each try carries `Carousel-Call: ID.N`. A try after the first is recorded (`CallRepeated`) before it is
answered, whatever its answer, and `Signer.admit` refuses lower numbers before every step that can change the catalog.
So this also covers a repeat that was refused or changed nothing, and a later leader. The id is in `Signed` too: if the
first try has acted and only its answer was lost, the repeat says so and does not undo what others did meanwhile. Plain
HTTP callers need no header. For them the leader waits for one append before it begins a change, and drops the request
if its connection has ended by then.

**Test.** `tests/coordinator/test_calls.py`, `test_a_late_copy_does_not_undo_a_later_call` and the three after it,
across a restart from the log and from a checkpoint. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** One more append for each change, a record for each repeat, and up to 20,000 ids in a checkpoint.

**On the way.** The first design recorded every call with its outcome. Numbering the tries needs no stored outcome, and
nothing for a first try. `retry`, `close`, `redo` and a delete take several steps, so their repeats must still run;
`retry` runs again only if nobody has decided anything about the campaign since. What remains: a call that got no answer
at all, or a plain caller's, can still act late if the end of its connection is held up longer than the request.
