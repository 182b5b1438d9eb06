# A dead destination still filled the output area, if a step read its campaign's outputs

**How it showed.** A model tester found it. With a step, a `drop` campaign whose folder could not be made filled all three areas,
and an unrelated campaign committed nothing.

**Cause.** [Our fix](r22-dead-destination-halts-all.md) left such a campaign to the pacing for steps, which no longer counts
an output once it has been read.

**Fix.** Both limits apply. The alarm for a campaign that is held back so also advised more workers, and now names the
destination.

**Test.** In `tests/core/outputs/test_room.py`, `a_campaign_whose_destination_takes_nothing_keeps_to_its_part_of_the_area`.
The tester's script now holds, with its trigger and without.

**Cost.** Nothing that we know of.
