# A request waits for a stalled production though the buffer has room

**Open.** A model saw it on a random site, where ten requests waited 56 h.

**How it shows.** A paused production claims the files that requests ask for, and a healthy one runs beside it. In a buffer of 128 files, the 22nd request waits while 41 are free.

**Cause.** Each such file stays for the paused production. `Errands._are_shut` stops those reads at an eighth of the buffer *beside the healthy campaigns' reserves*, which were 15 files here.

**Tried.** Leaving the reserves out, which is what the manual's words said. The expected failure then passes. But the room goes to the paused production for good, and the healthy one pays. In virtual time, with 90 requests 100 s apart:

| the healthy production's tasks | requests served, as it is | with that | its end, as it is | with that |
| --- | --- | --- | --- | --- |
| one input, 20 s | 53 | 63 | 19,243 s | 19,439 s |
| one input, 2,000 s | 52 | 63 | 213,497 s | 341,832 s |
| 8 inputs | 5 | 45 | 19,599 s | 24,528 s |
| 20 inputs | 5 | 30 | 20,803 s | 33,934 s |
| 30 inputs | 5 | 39 | 31,779 s | 46,946 s |

So some later request waits all the same, and a production that shares nothing with the paused one takes up to 63% longer. It was not kept. `why` names the campaign to suspend, and `--yield-after` applies.

**Test.** `test_requests_for_a_stalled_productions_files_are_served_while_a_quarter_is_free`, in `tests/core/test_scheduler_known_issues.py`, is expected to fail.
