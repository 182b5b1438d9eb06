# Requests that a site would neither serve nor cancel stopped all reads, and no alarm said so

Found by a model tester, on real processes.

**How it showed.** One stuck cartridge filled `staged_bytes`. The alarm said that the drives went on with others.

**Cause.** [Such holds now stay counted](refused-cancel-leaks-pins.md), but were not among the stuck ones.

**Fix.** They are, so the alarm and `why` give the cancel's error, and other libraries stand in.

**Test.** `test_requests_that_cannot_be_cancelled_are_trouble_until_they_expire`.

**The wait itself** stayed at first, for `disk_lifetime_s` each time. 0.4.0 read on by passing `staged_bytes`: the site may bring those files at any time.
It had two causes. A lone cartridge could ask for all of the limit. And reads that went back to the leader were requested again, beside their first requests.

Now a cartridge's unserved requests, with its overdue and uncancelled ones, take at most 7/8 of the limit. A visit that the uncancelled ones leave no room gives its reads back, so it keeps no drive, and the leader rests that cartridge.
On real processes, with one drive, room for 16 files and 24 stuck ones, a sound cartridge had not been read after 40 s. It now takes 1.5 s, also after a restart of the gateway or the coordinator.
`test_one_cartridge_that_cannot_be_cancelled_leaves_room_for_others` shows it.

**Cost.** A lone cartridge has an eighth fewer bytes requested; what that does to a campaign's time was not measured. Beside a stuck one, the others may have only that eighth, and larger files still wait.

**Open: several such cartridges** (`test_so_do_two` is expected to fail). The limit forces that. Nothing tells a stuck cartridge from a sound one before it is asked for, so any room that a sound one may use can go to a stuck one.
The same holds for one file as large as the limit, and the eighth is not kept where a mount needs over half of the limit. A tranche counts as one cartridge, so on real processes 24 stuck files kept back 24 sound ones in the same tranche: with no positions, nothing tells them apart. A restart forgets the cartridge of requests that no order takes over.
