# The page misdescribed a cancelled campaign, and had four more small faults

Found by a model tester, in Chromium on a real cluster. The tests are in `tests/web/`, and no fix has a cost.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A cancelled campaign had "15 held" and no end | Its tasks keep their last state, which only `status` allowed for | None is held, and the end shows | `a_cancelled_campaign_has_an_end_and_no_held_task` |
| A failures dialog that was opened in an outage never recovered | It asked once | It asks again after each good poll, until it has an answer | `failures_that_were_asked_for_in_an_outage_come_after_it` |
| A long log opened at its start, with raw colour codes | It was shown as it came | It opens at its end, without them | `a_long_log_opens_at_its_end_with_no_colour_codes` |
| Search minded letter case | The leader compared exactly | A part of a name matches in any case. A glob stays exact, since scripts act on what it selects | `late_and_paused_campaigns_come_before_a_page_of_queued_ones` |
| A pool that wanted more slots overflowed its card at 1280 px | A grid's column grows to fit a line that cannot wrap | The line wraps | `a_pool_that_wants_more_slots_can_be_read_within_its_card` |
