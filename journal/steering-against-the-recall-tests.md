# What the tests of recall, plans and the buffer found in the steering

With the steering, 81 of the 836 tests of recall, plans, the buffer and peers failed. The 385 tests of outputs passed.
Of the 1,872 tests outside the core, on real processes or in the simulator, 9 failed, and 5 of those tested a forecast that has since been replaced.
So the steering ran on real clusters as it was. Its faults were in small buffers, beside campaigns that never recover.
[steering-against-the-tests.md](steering-against-the-tests.md) has the other half of the tests.

## Faults

| Symptom | Cause | Cure |
| --- | --- | --- |
| Twelve campaigns broke one after another and took 120 of 120 files. The healthy one stopped for good at 482 of 2,400 tasks | Only one task's room was kept for it, and only while it had nothing open. Scouts ignored even that | Once sick campaigns hold a quarter of the cap, healthy productions keep an eighth between them. Scouts respect it |
| A campaign with a run of bad files took 57 of 60 files, and its neighbour read one file at a time | Tasks that wait for the verdict on their last retry were no backlog. That verdict waits for idle tape, which the neighbour never left | They are backlog. Tape counts as idle for a campaign whose own backlog stops its reads |
| A healthy campaign stopped at 74 of 95 tasks, with a third of the buffer free | One of its debts fitted no node, and filled its window. The way out dropped the debt, and the sweep took it again | For an hour after that, sweeps pass tasks with a file that fits no node |
| A chain beside a stalled campaign took 91 of 120 files, and its unlinked tasks never ran | It passed the stalled tasks up to three quarters of the cap, and was then refused for its own pins, which no sweep passes | It passes them up to half. The refusal then names the sharer, so sweeps go on |
| Workerless requests took the whole buffer | A request that held no room stayed in the account that it had when it came | Its account is looked up again |
| Failed requests took 126 of 128 files | The way out opened them past their party's limit | It does not |
| An owner's paused requests kept out the same owner's healthy request | One limit served for both | Only failed requests count against a healthy one, up to three quarters of the cap |
| 133 requests for one cartridge got 17 files in 4,000 s | Each added a mount to its party's need, so the party was heavy | A crowd on one cartridge adds few mounts to the party's need |
| A deadline of 1.1 times the work was missed by half | It seemed out of reach, since every mount was counted with a full winding | Whether it can be met is judged without winding |
| A queued campaign came in after 88 shared files had gone, where 12 would do | Others go on during a drain, so the bytes in use did not fall | The drain is measured in the files that the proof counts |
| One step gathered 120,000 inputs for 10,000 tasks | Booking a calibration file went through all inputs of all its readers | Only the readers of other booked files are examined |
| A request slept on after its cartridge had rested. A failing file that nobody wanted kept its alarm | Nothing woke the request. Retries ran only while some campaign had files to read | Both do now |
| A late pass read 296 files again before its elder had ended | A sweep went back to the cartridge's start for its riders alone | It goes back only for its owner's tasks |
| A step missed its deadline, and a short campaign on a full pool took 3,771 s for 3,333 allowed | Slots went by priority alone | `slots.py` has the weights of 0.5.0 |
| A campaign that had stalled read on, and left a healthy one no room for its task | Its debts were dropped only once it had a backlog | They are dropped as it stalls |
| An urgent campaign's second drive came a mount late | All mounts shared one timer for the moment when they may be cut, and the last replaced the others | Each has its own. Over 13 arrival times, the worst delay fell from 54 s to 41 s |
| A production's forecast was 80% late | With one input a task it leaves the running campaigns while it waits for tape, and its pace was forgotten | It keeps its pace, and its rank for slots |

The cures were made together, and each is credited with the test that showed its fault. Their effect on the simulated weeks was not measured one by one.

## Wrong guesses

- The mounts that a crowd shares were first taken off each request's own need. Later requests then seemed shorter, and were served first. Only the party's need has the discount.
- With every task that awaits a verdict counted as backlog, a small buffer stopped reading at seven failures. The breaker never tripped, and an outage used up seven tasks' retries. The first eight do not count.
- That exemption made such campaigns look idle, so each took a "first task" from the healthy one's reserve, again and again. The test of twelve broken campaigns passed by luck, until a change of timing stopped the healthy one again.
  A campaign with tasks that await a verdict now has neither that right nor a reserve. The healthy one ends at 1.08 times the drives' time.
- For the late pass, a rule moved cartridges that the elders had left to the route's end. It changed nothing, since the second reads came from the elder's own sweep. It was dropped.

## Two libraries

`balance.py` keeps `plan/sources.choose`. The choice is one flag a file in `Media`, so debts, indexes and proofs all see the same place.
A request chooses when it is indexed. The productions choose together beside the loop, and again when a library has read half of its part. Files on a mounted cartridge stay where they are.
A request may turn a file that a production's index has elsewhere. That costs a mount and loses nothing, since a lost file adds a stop at both of its copies.

The other design, considered and not built, lists both copies as stops and lets the first drive win. It needs no estimate.
But two drives could sweep twin cartridges at once, and a request could not prefer the library that answers sooner.

## What was still weaker than in 0.5.0

[A later entry](room-beside-the-sick.md) takes up both.

- On 60 random sites with tasks of up to a third of the buffer, where all campaigns but one fall sick, the healthy one stayed without room on 2, and on none in 0.5.0.
  Dropping debts at a stall cures neither. A campaign's first task may take the room that is kept for another, and keeps it if the campaign then falls sick.
- Requests may leave pins for a chain up to half the cap, or two thirds while a fifth is free. In one scene 0.5.0 serves 16 requests at once. The steering serves 11, and not 16.
