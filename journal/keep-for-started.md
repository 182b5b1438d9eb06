# `keep_for = "started"` in the product

[The model](one-scheduler-room.md#the-choice) showed what the choice gains. This entry says how the product evicts, and where it differs from the model.

## What decides that a file may go

The model keeps a count of open readers for each file, and evicts at once. The product looks once in each tick, over the files that were booked for requests.
In a tick the drives read about 1% of the cap, so nothing is lost, and no commit pays for the feature.

The scheduler's books are hints, and can lag behind the catalog: a campaign has claims before it has been indexed. So the books do not decide.
The product counts the readers that can do without a file, and evicts the file only if that count equals the catalog's count of claims. Any claim that the books lack keeps the file.

A task can do without if its campaign has chosen so, it has had no attempt under this leader that still runs or waits for a retry, and it will not start soon.
That means that it is an unopened task with several inputs, or that its campaign is backed up.

| | the model | the product | why |
| --- | --- | --- | --- |
| a backed-up campaign's task whose inputs a request has read | is left unopened | opens, and is closed again by the eviction | A task with one input has no mark: it is ready as soon as its file is staged |
| the proof against gridlock | gets the room back at once | gets it back when the node has answered | A delete can be lost with its leader, and the copy then stays |
| how much is kept | a 16th of the cap, or the free room | also no more than the proof's headroom | Otherwise spare files could use up the room that requests may take out of turn |

## What it gains

These are two sites on which the model was tuned, run once each in the product's simulator, with the choice made for the whole site. The referee found no violation.

| site | days, without; with | longest wait of a healthy request, hours | reads for each file |
| --- | --- | --- | --- |
| 10021 | 38.8; 24.6 | 770; 13.7 | 1.01; 1.03 |
| 10224 | cut off after 1,200 s; 36.0 | not known; 6.5 | not known; 1.03 |

The model's waits with the choice were 3.3 and 4.3 hours. The difference was not traced.

## After a failover

Which files were read for requests is not recorded, and at first a new leader evicted none of the files that it found. That was thought to leave at most a 16th of the cap.
The guess was wrong if the choice came late, which is when `why` offers it: the requests' files then fill the buffer, and all of them stayed. A tester saw a request stall so, at a cap of 32 files.

| how a new leader learns the requests' files | verdict |
| --- | --- |
| it takes every file for a request's | A production's own files would be read twice, which the referee forbids |
| a record in the log | It is exact, but every site would pay for it, since the choice may come later. It also changes the stored format. Not built |
| a bit in the copy's number | Copies of earlier releases have that bit by chance. Not built |
| **from numbers that the catalog has** | Chosen |

Copies and attempts are numbered from one counter. A copy was ordered while a request claimed its file if the copy's number lies between the request's floor and the attempt that won.
A thread looks for such copies, but only once some campaign has chosen, and copies have turned up that this leader did not order. That also covers a node that returns.

The search misses a request that was cancelled or suspended, whose floor has risen, and a copy that has moved to another node. Those files stay, which is safe.
It also counts a file that was ordered for a production while a request claimed it too.

Random scenes at caps of 32 and 60 files, with a late choice, stalled in 5 of the first 15 before the change. After the change, none of 54 did.

## Tests

`tests/trials/test_evictions.py` lets most campaigns choose, under all faults. Its checker allows an eviction only if every campaign that claims the file has chosen. Of 60 seeds, 24 evicted, and all passed.
