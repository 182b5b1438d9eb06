# `why` sometimes omits the remedy that helps, or names one that does not

**Open.** It was in the project's own records ([what-is-in-the-way](../what-is-in-the-way.md)). `bench/why.py --sites 4100 4111` showed it again, and a model read each of the first nine wrong answers for a rule to mend.

| answers | what `why` said | what helped |
| --- | --- | --- |
| 4 | its pool is full, at 94% or more, or shared | more slots gained under 5% |
| 1 | the same, at 87% | a rival's suspension, on the drives |
| 3 | the drives, or the rival that has them | another rival, or more slots |
| 1 | all its tasks fail | more slots, since it mended itself within the day |

None is false about the moment of asking. The benchmark judges the *next day*, in which other visits begin and the limit moves. Raising the share at which a pool counts as full would cure two of the first row, but that share was lowered to cure
misses, which are worse. The sound cure is to play the forecast once for each remedy, which costs a forecast for each pool and rival, and is [itself often wrong](r18-forecasts-are-early.md) on the same sites. It was not built.

`tests/core/views/test_why.py` is expected to fail.
