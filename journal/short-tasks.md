# Short tasks run in batches

**Problem.** On 32 cores, files of 0.5 MB went at 900 to 1,000 a second with a command for each, and 1,100 with a function. The aims were 1,500 and 3,500.
[An earlier account](small-files.md) had found the cost spread flat: a message, a wake-up and a few cold lines of Python at each of some forty steps.

## Design

A busy worker gives one shepherd a *lead* attempt and up to 31 *followers*. The batch has one slot. Its inputs come on one stream, and its outputs leave on one stream to each of two nodes, where they share their fsyncs.
The leader knows nothing of batches, and no stored format changes. Each task is still laid out, traced, judged, flushed and hashed by the same code as a lone one.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is batched? | Whole attempts | Only the transfers, in processes of their own. Each task would still pass the worker's one loop twice |
| Which attempts? | Those of one campaign and one node, from the front of the queue, as far as the first attempt that may be long | Strictly the next ones. With 3 campaigns and 6 nodes, a request would carry one or two files |
| How many? | What takes 0.1 s, and at most two slots' shares of the waiting attempts | A fixed number. The last attempts of a campaign would queue on a few slots |
| A task is slow, fails, grows, or lacks its input | One rule: whatever the shepherd says about one attempt ends the batch. The report of the batch goes first, and the attempt goes on as a lone one | A path for each kind of trouble |
| When does the leader hear that a follower has started? | When the batch ends | When the batch starts. A follower that never ran would count as tried, and slot time would count up to 32 times |
| The shepherd dies, or the lead is cancelled | The followers go back to the leader, and get new numbers | To queue them again. One may have stored an output, and a second output under its number could differ |

The price of the late word is small but real. A follower that takes the whole worker down within 50 ms is not suspected, and its lead is. A task that kills only its shepherd runs alone from then on, as do the others of that batch.
