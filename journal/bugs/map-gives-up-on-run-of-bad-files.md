# A run of bad files cancelled a map, or cut its partial results short

**Found by** a model tester.

**How it showed.** With 24 bad files side by side among 72, `results(partial=True)` gave 30 of 48 results. With the bad files first, the map was cancelled.

**Cause.** The wait ended after 5 s of a tripped breaker, which is less than a probe takes.

**Fix.** The leader says what the breaker still awaits: `why.probing` for quick probes, scouts and running tasks that have not failed, and `why.untried` for staged ones. A map waits through the first, and partial results through both, if at most 64 tasks are staged: probes thin out, so waiting for thousands would never end. It logs the first traceback meanwhile.

**Test.** In tests/client/test_mapping.py, `test_a_map_waits_for_a_probe_that_is_running`. In tests/core/recall/test_scouts.py, `test_the_status_tells_of_probing_until_a_probe_succeeds_or_none_is_left`.

**What failed, and wrong guesses.** At first quick probes counted only while an untried task was staged. Scouts start only once they are spent, and the simulation showed 70 s with no hope in between. No longer patience would do, since a mount or a task can take any time. If all 16 scouts fail, or there is no room for one, the campaign needs its owner, and the wait ends with files unread.

**Cost.** A map in which every task fails is cancelled only after its probes: up to 16 runs and 16 mounts later.

**It showed again,** in four of four runs, and the wrong guess was that a later fix had broken it. It also showed in three of three at the commit of its own fix, where it had held by luck.
A buffer of 20 files has room for two scouts, and both fell among the bad files. The first two now come from the campaign's ends, which one run of bad files reaches both of only if no task is sound.
The test is `test_one_run_of_bad_files_hides_no_sound_task_though_only_two_scouts_have_room`.

A map also gave up if its quick probes were spent on the same few bad files while the next cartridge was still to be read. `probing` now lasts until 24 different tasks have failed, or no other can come.
The test is `test_it_tells_of_probing_while_the_next_files_wait_for_tape`.
