# An order that was made for an outage stayed, and filled the buffer (open)

A model found it with `python bench/compare.py 6108 --no-deadlines`. The site takes **135.6 days** at `af45daa4`, where `2a69df03` takes 24.6, 0.5.0 takes 24.3, and the bound is 22.1. The referee finds no violation.

**How it shows.** The large pool is down from day 1.2 to day 2.3. In that time the line's width goes from 4% of the cap to 93%. It is still 88% after the pool is back.
By day 3.5, pins take 89% of the buffer, and under 5% is left for open tasks.

**Cause.** `with_blocked_last` in `core/plan/blocked.py` puts a halted campaign's tasks last, and accepts such an order at any width that fits. Nothing takes `put_last` back when the campaign can run again.
With that function turned off, the width stays at 4%, and the first four days go as well as before.

**A wrong guess** was that the change to the lanes, which is the first commit to show it, had a bad rule. Four of its rules were turned off, one at a time, and the line grew as wide each time.
Before that commit the width stayed at 4% through the outage.

**Not tried:** to prove the plain order again once nothing is halted, and to use it if it holds from what is on disk. There is no test yet.
