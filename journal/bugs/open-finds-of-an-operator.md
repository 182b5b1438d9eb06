# Four open finds of an operator

**Open.** A model tester found these by following the manual. Each showed in three runs of three. No cure has been tried, and none has a test yet.

| What to do | What happens | Cause |
| --- | --- | --- |
| Drain the last node of the second rack | Every output has both copies in one rack, with no alarm and a clean `audit` | `domains` in `core/peers/racks.py` counts only staying nodes. `review_drain` in `core/outputs/room.py` does not ask whether the level falls |
| Drain a node that has a paused campaign's files | It stays `draining`, and nothing says why | `_hottest` in `core/buffer/moves.py` moves only much-read files, and no alarm covers the wait |
| Lower the cap while a campaign with a shared file has much staged | It is refused, though the campaign would fit | `review_buffer_limit` in `core/recall/replanning.py` uses the guard's need, which follows what is staged now |
| Give `replace-coordinator` for the running leader | Commands exit with 4 until it is stopped. The cluster goes on | Followers name the leader, and the client looks that name up in the new `cluster.toml`. It was not traced to a line |
