# Any submission made a stalled campaign stand aside, and deleted its staged files

A model tester found it on real processes. A paused campaign with `may_step_aside` held 5 kB of 10 MB. It lost all of
it, and a running attempt, when another campaign was submitted.

**Cause.** Any campaign in the phase `QUEUED` counted as kept out, and every new or resumed one passes through that
phase.

**Fix.** Only a finished plan can say that a campaign is in the way. For each that it leaves out,
`proposals.in_the_way` tries the proof without the stalled campaigns that may stand aside, and then puts back each
that can stay. Nobody stands aside if that would not help, or if it is enough for healthy campaigns' files to leave.

**Test.** `tests/core/buffer/test_copies_cap.py`, `test_only_the_campaign_whose_room_is_lacking_stands_aside`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** One more trial plan for each such campaign, while some campaign is left out.
