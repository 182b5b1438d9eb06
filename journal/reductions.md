# Reductions: a chain of ordinary steps

## The problem

A sum over 1,208 outputs gave two totals in 0.5.0. Once that was held instead, a user still had to write one step for each level, and to guess how many.
`map` had no `reduce`, so every result went to the notebook.

## Options

| Option | For | Against |
| --- | --- | --- |
| A step that reads its own outputs | One campaign, and exactly the rounds that are needed | About 230 lines of the source use a step, and all take its sources for the parent's keys. Delivery, manifests, further steps, `collect` and counters would each have to tell partial results from results. Each miss is a wrong answer |
| The client folds | No change in the cluster | Every result crosses the client's link, and nothing survives the client |
| Add a round whenever the last has several outputs | The right depth | The step with the user's name must exist from the start, and a step's parent is fixed and older than the step |
| **A chain whose depth is set at `submit`** | The last step has only results. Counting once is the steps' own rule, which the trials already check | The depth is an estimate, and commands must reach every step |

Only the last was built. The others were judged from the source.

## The depth

There are as many rounds as bring the largest campaign above to 100 files, and at least one. The last step has no limit, so it never cuts a group, and it can take 1,000 files.
That is a margin of ten for outputs with several files. An open head counts as 100 million tasks, and a paced parent adds a round, since its groups may be cut for room.
If the margin is used up, the last step is held, and a further reduction of the last round ends the job. A wrong estimate thus costs a command or a needless copy, and never a wrong sum.

## What went wrong on the way

- **A redo of the last step alone kept the bad command's partial results.** So a redo by revision goes to every step, and a redo of a task goes to its tasks in the first round.
- **Steps' revision numbers could drift apart** if a leader died between two amendments, and a later redo by number would then miss a round. All the amendments, and all the withdrawals, now reach the core in one turn of the loop, and share one append.
- **A partial result that matched no pattern would have been passed over**, as any step passes over such outputs, and the sum would have ended complete. A round's task now fails instead.
- **`approve` wanted a committed task of every step**, and the last step needs the bulk. Its rounds stand in for it.
- The first live fault test drew its failures from `$RANDOM`. One run in nine timed out, because a task failed several times running and waited out its growing pause. The test now fails every sixth task once.

The first three were found by reading, before any run. Keeping the rounds' outputs makes a redo of one input cost one task a round. Were they intermediate, it would cost the whole reduction.

## Trials

`bench/trials.py N --reductions` follows every file through the rounds, on random sites with faults. None of 116 seeds from 100 up failed.
In 63 of them, with 1,749 outputs, the whole reduction ended with nothing given up, so that each output had to count exactly once. The others require at most once.
The trial gives commands to single steps. That a command reaches all the steps is tested only on a live cluster, where two redos have their leader killed after a fixed delay.
