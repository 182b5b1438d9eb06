# A production from the manual alone

The tester was a model that had not seen the project. It read only the README, seven pages of `docs/` (production, people, campaigns, commands, requests, api, recovery), parts of two more, and `--help`.

It ran a cluster with TLS and three coordinators over a folder of 360 files (28 MB, with a cap of 4 MB), with two groups. After a sample came two overlapping campaigns, a merge step
and a request of the other group. Two files broke the payload. It found out why, sent a mended script, and redid revision 1, killing the leader meanwhile. It then restored a backup that
lost 50 entries, and handed over. The sum over the delivered files equalled that of a `Client.map` over the raw files, and `audit` agreed.

That took three minutes by the clock, and nothing needed the source. A model reads far faster than a person, so each snag cost it under a minute, and the table counts commands instead.
It asked for the page with `curl` only, so it did not see the page.

| Snag | Cost | Cure |
| --- | --- | --- |
| `submit` refused three files | one command, and campaigns that began a second apart | [It takes several](submitting-together.md) |
| `failures` named one of the two held tasks, and its file only as a scratch path | the other's number had to be worked out | It lists held tasks with their files |
| With the default path at the destination, `collect` could remove none of the superseded files | the worst: found at the hand-over, when it was too late | production.md says to use `{output_id}`. The default is unchanged |
| `restore` did not say that it revokes every named token, and the old folder cannot take a new one | four commands | It says both |
| The page's certificate was not trusted | one command | monitoring.md and security.md name `ca.pem` up front |
| `plan --beside` needs `--inventory`, and a scanned site has no such file | two commands, and no plan | simulation.md says how to write one |
| `--path` has no `{dataset}`, though a destination's path has | one command | None. The error lists what it has |
| `outputs` advised `--unreplaced` after a complete redo | doubt | Only if a task lacks an output |
| `CARTRIDGES 0` for scanned files; `<bool>` after each switch; a script shown as `'{script}' '...'` | doubt | `unknown`; nothing; the script |
| After a restore, `token list` dates the revocation at the backup's last decision | doubt | None |
| Just after the failover, `status` advised starting a worker, under its notice that the leader is new | doubt | None |

## The rewrite

Fifteen pages were then reordered to give the rule and an example before the exceptions. What only a developer needs went beside the code: `src/README.md`, `tests/trials/README.md` and
`bench/fleet/README.md`. Measured figures outside `performance.md` went to [earlier-figures](earlier-figures.md#figures-that-stood-in-the-manual).

The pages went from 21,986 words to 17,871, nearly all by that move. The others kept their length, since their facts still hold and each gained an example.

The changelog's upgrade steps were followed from 0.3.0, with TLS, three coordinators, a named token and a merge step. Of 360 tasks, 108 had committed and 35 were staged. The new release read
exactly the other 217 files, and every delivered checksum was right.
