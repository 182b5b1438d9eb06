# Why the lab's `pause 1` runs out of time

A model that wrote neither the scheduler nor the scene ran controls at ad5e1b6e. Each ran once, at a load of 95 to 140 on 32 cores, so the times are rough. **The scene is unchanged, and still fails.**

| run | result |
| --- | --- |
| the scene | No crawl. The load submits a campaign of 338 tasks at 324 s, which rests at about 510 s, where 400 are allowed |
| the campaign cancelled, not paused | The sharer is slower: 1,020 of 1,499 tasks after 650 s |
| the strangers alone, in 12 MB | 99 s, with 1.1 to 3.2 slots busy |
| the same, in the 6.5 MB that the pause leaves | 228 s |
| the scene with no limits, twice | The sharer ends 360 and 237 s after the suspension, while the load adds 7 and 3 large campaigns |

**Its verdict is that the test is wrong.** One sweep at that site takes about 400 s, and the load adds work late. No promise gives the sharer 120 s against new campaigns. And all three controls break the rule of four busy slots, with nothing stalled.

A slowdown is real too: the strangers took 318 s beside the pause, against 228 s. That fits [the third cause](bugs/crawl-beside-stalled-campaign.md).

**A replacement was not taken yet.** It counts the 400 s from the last large submission, fails under 40 commits in 120 s, adds no large campaign after the suspension, and asks for a third of a slot in place of four.
That last figure is looser, and rests on one control. One run met its waits, but was ended before the other checks were judged.
