# Noticing that a campaign has stopped

## The problem

With the tape service down, or with a campaign that no worker could run blocking an urgent one,
`carousel_alarms` was 0 and no shipped rule fired for six hours. Meanwhile `status` went on giving a
finish time. `sleep 600` over 600 files on 8 slots was to finish in 5 s, since an unknown run time was
taken for none; it takes 12.5 hours. Each alarm that did exist had been added for one cause, so every
cause that nobody had thought of was silent.

## Options

**One more alarm for each cause.** It names the thing best, and is kept for causes with a cure of their
own. It cannot cover a cause that is not known, such as a bug in admission.

**No commit for some time.** This is the six-hour Prometheus rule. No one time is right: a task may take
a second or a day, and a small campaign may rightly wait weeks for the drives to reach it. The rule
stays as a check from outside.

**Judge by evidence, and let `why` supply only the words.** Chosen. A campaign advances if it has just
committed, has an attempt that is not overdue, or waits at something that itself moves. Anything else is
a stall. `tests/core/views/test_stalls.py` switches admission off altogether, and drops all tape orders,
which `why` knew nothing of: both raise the alarm. The same file checks the other side: three campaigns
that queue, with tasks of 1 to 2,000 s on 1 or 12 slots, never raise one.

Only the last two options were weighed; they were not built side by side.

## Details that mattered

- Nothing is added to the path of a commit. Counts are compared at each round and at each question, so
  a time of last progress is late by a round at most, which can only delay an alarm.
- The drives' silence counts only while they have orders, or nothing is running. Otherwise a campaign
  that had waited a day for long tasks to free the buffer would be called stalled during the next mount.
- Young attempts are not proof of life: a task that is restarted for ever always has one. Attempts
  count only for a task's first four tries.
- A tape outage would stall a hundred campaigns, and a hundred alarms hide the one that matters. So
  a stall is left out when an alarm for its cause stands.
- With no estimate and no finished task, a hung task cannot be told from a long one. There is then no
  forecast, and the alarm waits six hours.
- An alarm's words hold durations and counts, so they change at every look. It is identified by a kind
  and a subject instead, which is what the metric's labels carry.

## The page after a failover

The page asked only the coordinator that had served it. Sending the browser to another coordinator would
need no cross-origin requests, but it loses the last figures during an election, and cannot tell
beforehand whether the other has any. So the page stays and asks the others, after 1.5 s or a failure.
Allowing any origin for the three reads gives nothing away, since the token is no cookie. A frozen
coordinator is the harder case: it neither answers nor refuses, and the followers pass requests on to it
until the election. Hence all are asked at once, and the first answer wins.
