# A campaign that stood aside in an outage stayed out until all others had ended

The record of the lab's `yields 2` had a bad release come back twice, and stand aside again within 0.4 s, with no attempt run. Its breaker was still tripped, and its time still used up.
So the returns could never find a cure that came without a new command, such as a database that is back.

A failing campaign that has returned now stays until one attempt has ended. In case that hangs or gets no slot, it stays for at most an eighth of its last absence, and no longer than a filling of the buffer and its longest run allow.

Two campaigns on the same 6,000 files, with `--yield-after` 1,000 s, in virtual time:

| | before | after |
| --- | --- | --- |
| an outage of 3,000 s: the struck one's commits when the other ends | 15 | 5,685 |
| an outage with no end: the healthy one's time, s | 36,756 | 36,888 |
