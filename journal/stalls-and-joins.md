# A stalled campaign beside tasks with several inputs

## The problem

The design says that a stalled campaign delays the tasks that share an input with it, and never anything
else. The outside check stalled a campaign that read every fifth file, beside one whose tasks read two to four
neighbouring files. The first pinned 4.1 MB of 12, within its budget. The second pinned 7.2 MB, which no budget
counted. A third campaign stayed queued for good, and `why` named nobody.

A task that is free to run shares a file with one that waits for the stalled campaign. Running the first
leaves that file on disk for the second, by promise 1. **So the sentence cannot hold to the letter.** In a
chain of such tasks, running all the free ones pins an amount that grows with the campaign, and the cap is
fixed. Either some free tasks wait, or the buffer fills and everything does. Our own test had tasks that
shared no files among themselves, where the question does not arise.

## Options

In virtual time, with a buffer of 400 units on four nodes. A stalled campaign and a joined one as above run
until they stand still. Then two more arrive, on other files, one of them joined. Ranges are over four seeds,
and 28 for the last row. About 215 of the 550 joined tasks share no input with the stalled campaign.

| | buffer pinned | joined tasks done | the unrelated joined campaign takes |
| --- | --- | --- | --- |
| No bound, as it was | 243 to 351 | 257 to 415 | 23,500 to 32,600 s, with over 300 mounts in all |
| No bound, and the waiting tasks always last | 370 to 399 | 279 to 392 | 24,300 s once; three times it never ends |
| A quarter of the buffer for waiting tasks | 173 to 235 | 117 to 222 | 5,600 to 10,900 s |
| An eighth: chosen | 126 to 185 | 93 to 198 | 5,500 to 5,900 s, with under 60 mounts |

Without a bound more than the free tasks get done, because a plan that has come to a stop reads for the first
unfinished task whatever the budgets say. That is also how the stalled campaign came to pin more.

Not built:

- **Charge the waiting files to the joined campaign's budget.** It needs no new idea, but stops that
  campaign's tasks that are linked to nothing as well.
- **Always hold back whatever is linked.** One shared file would then stop a whole chain, although it would pin
  two or three files.

The planner groups the tasks by the files still to be read, prices each group at what it would pin, and lets
the cheapest run. Tasks in the other groups wait as if they read the stalled campaign's files.

## Wrong guesses

The bound alone left 3 of 24 seeds as slow as before, and a small test 70% slow. We took it for too large a
share. It was the choice of order, twice: files of the stalled campaign counted both as idle and in the
certificate, and an order with the waiting tasks last was turned down for needing room at its end, when the idle
files will have gone. The next order in line then stopped at the first waiting task.

The bound applies to campaigns that stand still: no workers, paused, a tripped breaker, or held tasks. One that
is only slow drains what waits for it, and is left to the budgets.
