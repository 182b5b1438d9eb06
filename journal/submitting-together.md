# Submitting several campaigns together

**The problem.** `submit` took one file. In the second between two commands, a fast campaign committed tasks and released their files, and the next campaign read them
again: 11 of the 64 frames in the manual's production. A parent with `intermediate = true` and two steps needed two `amend` commands round the submissions. And a mistake in the
third file was found with two campaigns running.

## Options

| Option | Verdict |
| --- | --- |
| The client loops, more quickly | Not built. It narrows the gap, and checks nothing first |
| Submit each paused, then resume all | Not built. A client that dies leaves paused campaigns, and a repeat cannot tell those from ones that their owner paused |
| One request, and one batch of the log | Chosen. It needs no new record |

A step and its `NAME.shared` were already accepted in one batch. That code now takes any number of campaigns, and every submission goes through it.
The coordinator resolves each in turn. A `with_raw` step takes its parent's tasks from the request if the catalog lacks them. The client sorts parents first.

## One batch is not quite enough

Campaigns that are accepted together get their claims at different times: a request at once, and one with several inputs a task only after a plan. So the first ones are not
*settled*, and run nothing, while the answer waits for the others. That wait already existed. It ends when each has claims or is known to lack room, or after 60 s.

150 random sites in virtual time, each with two to four overlapping campaigns, and up to 18 s for each planning job:

| | sites with a second read | second reads | sum of the sites' times |
| --- | --- | --- | --- |
| one after another, with no gap | 21 | 114 | 146,786 s |
| one batch | 0 | 0 | 145,673 s |
| one batch, and the hold | 0 | 0 | 145,673 s |

So the hold gained nothing there, which was not the guess: a mount of 30 s hides a plan. It matters when a file is staged already, or needs no mount.
`test_intake.py` has the first case, and fails without the hold.

The hold is only in the leader's memory. A failover during the request ends it, and so do plans that take over 60 s (the first draft of that test had jobs of 50 s, and met this).
Either can cost second reads, and breaks no promise, since a queued campaign has no claims. A hold without a limit was not tried: a plan may wait for the buffer to drain of the very files that are held.
