# Most hosts fail everything

[Blame from evidence](blame-from-evidence.md) has replaced these rules. Their last commit is bd9fe429.

**Problem.** With four hosts of five failing each task at once, 2 of 24 tasks had committed when `wait` gave up. Failures are quick and successes slow,
so the bad hosts tripped the campaign's breaker before the sound one could speak. Each trip and each closing lifted all bars, so it tripped again.

**Rules.** All evidence about a host is now kept for each campaign.

1. A trip spares the hosts that hold an attempt and have not failed. They get work as usual. Once four of them have failed a new attempt, the hosts are not the cause,
   and nobody is spared. So an outage costs a few more failures than before, and not one for each of 20,000 pilots.
2. Hosts that failed during a trip cannot trip the breaker again until they have succeeded.
3. A host is also barred if four tasks have failed there, none is still running there, and a later one has succeeded elsewhere.
4. No task is held on the word of hosts where the campaign has never succeeded, or has since failed others. It first gets an *appeal*, on a host that works.

**What was tried,** on the simulated site with five hosts of one slot, 24 tasks of 20 s, and the default three retries:

| design | sound tasks held |
| --- | --- |
| rules 1 and 2, and a doubted host is barred when it would hold a task | 1; and 2 of a campaign of 3, which never trips the breaker |
| appeals, with a host believed once it has succeeded at anything | 0. But **16 of 80** in the checker, whose bad hosts did well with the other campaigns |
| evidence for each campaign, with a host believed until it has failed two tasks | at least 1 of 20: the first task walked over the bad hosts, and was the first failure of each |
| rule 4 | 0 |

Not built: refusing to trip while any host has not failed. In an outage, hosts with one long task would keep it from tripping for hours, and every other task would use up its retries.

**Cost.** A task that is truly bad can run once more than its `retries` allow. The alarm for a bad release waits while spared hosts still run older tasks.

**A gap in rule 1.** In the lab's `pilots 1` the sound host stood idle for 20 s, and was busy for 61% of the time. Its four attempts from before the trip had ended together, and successes that old do not close the breaker.
A review comes before dispatch, and would then find the host with no attempt and stop sparing it; a test shows that. The host of the last success now stays spared while it has a free slot.

**A campaign with no success** has no host that is known to work, and one of under eight tasks never trips the breaker. So bad hosts held it.
Its appeals now go to hosts that have not failed it, until eight have. Such an attempt waits on a busy host, and is no longer taken back for the idle ones, which are the bad ones.
A typo is the likelier cause, so this is done only while failures take under a minute: a lone bad task then runs eight times, not four, with no added pause.
Going by a host's success with other campaigns was not built, for the reason in the table's second row.

**Limit.** No number of tries tells a bad command from a pool whose hosts are nearly all bad. The tasks are held if the first eight hosts all fail them, or fail them slowly. `retry` frees them.
They are [no longer held](bugs/bad-hosts-hold-a-lone-task.md) if nothing speaks for those hosts, and another works.
With `retries = 0` one failure holds such a task, and that is no defect: the owner asked for no further attempt, and nothing speaks against the host.
