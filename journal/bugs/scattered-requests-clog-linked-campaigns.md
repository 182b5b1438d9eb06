# Scattered requests clog campaigns whose tasks link the same files

**Open.** Found by a model on site 10234 of `bench/compare.py`. All figures are from virtual time, and each is one run.

**How it showed.** On day 7.7 a fourth production arrives. Reads fall from 2,630 files a day to 510, with about 330 on the worst, and are still under 1,000 on day 24, where we stopped. The crowd's last request comes on day 14, and 89 campaigns are unfinished ten days later.

**Cause.** The first and the fourth production are both chains over the whole archive, with strides of 12 and 13 files. Wherever read files border on unread ones, some stay on disk as stakes.
Requests read scattered files, and each makes such a place. A place goes only when the gap beside it has been read to its end. The second chain makes every place dearer at once, and the ceiling cannot take back what is on disk.

| day | 7.0 | 7.6 | 7.8 | 8.1 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| places in the archive with stakes | 49 | 72 | 91 | 101 | 122 | 149 |
| stakes, % of the buffer | 9 | 22 | 43 | 55 | 58 | 65 |

Stakes then stay near 70%. The newcomer's pool is also away every night. It shares every file, so all work nearly stops then. That halves the pace by itself, and [follows from the promises](../../docs/reference/known-issues.md).

| files read a day, and stakes at the last | days 8 to 10 | 10 to 12 | 18 to 20 | stakes, % |
| --- | --- | --- | --- | --- |
| the site | 508 | 571 | 773 | 77 |
| without the fourth production | 2,040 | 2,002 | 3,021 | 24 |
| without the crowd of 300 | 1,000 | 1,505 | 1,342 | 37 |
| with the crowd only before the arrival | 573 | 1,263 | 1,221 | 37 |
| with the crowd only after it | 647 | 964 | not reached | 78 |
| without nights | 617 | 1,728 | not reached | 65 |
| the productions alone | 1,467 | 1,503 | 1,538 | 32 |
| those, without nights | 2,696 | 2,736 | 2,864 | 28 |

## What was tried

Two things looked like plain mistakes. Taking either away made the site no better.

- **The guard's order needs 58% of the buffer** after the arrival, and 5% before the third production. Tasks that join distant files, as requests' do, spoil its narrowed band: two small campaigns took it from 11% to 28%. We gave the guard the order in which the files were taken, which needs 6 to 12%.
- **Requests with seats keep reserves** while they can read almost nothing. With them, up to half of the buffer is reserved. We gave them none.

| | days 8 to 10 | 10 to 12 | 18 to 20 | stakes, % |
| --- | --- | --- | --- | --- |
| the frugal order | 577 | 856 | 90 | 93 |
| no reserves for requests | 530 | not reached | | 59 |
| both | 658 | 679 | 110 | 96 |

So the wasteful order is what keeps a fifth of the buffer for work. With a frugal one, stakes pass the ceiling until the guard stops them. We did not count which of the ceiling's exemptions let most through.
A cure would have to bound the number of places, or close the shortest gaps first. That is a new policy, and no scheduler change was made.

**Other sites.** 10224 falls from 1,890 files a day to between 490 and 1,080 on days 8 to 12, and 10236 from 2,800 to 1,260 by day 20. Both have stakes near 70%, and half of the buffer reserved.
On 10224 neither change helped. That site also reads almost nothing from day 7 to 8.5, while the buffer drains for a queued campaign. [Site 10021](stakes-fill-the-buffer.md) was not run again.

**Tests.** `tests/core/recall/test_ceiling_two_chains.py` has two expected failures. Beside 80 requests, two chains read 156 files in 1,000 s, against about 370 without. And 29 requests are queued while all their files would fit.
