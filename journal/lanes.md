# Lanes: one last rule for room

## The problem

Model testers stopped a healthy production for good in six ways at 81d249f5, each in plain use. Each budget judged one campaign or one party, by a guess of who is sick, and nothing bounded their sum.
The reserves that should have protected a production had three exceptions: a first task, a lender's files, and the rescue when nothing moves.

Any task may fail once its files are staged, and the first promise then keeps them. So no rule can admit every newcomer. But one can protect all that it has admitted.
[steering.md](../docs/internals/steering.md#lanes) has that rule, its proof and the proof's bounds. `steering/lanes.py` has the code.

It replaces `_count_reserves`, `_give_up_reserves`, `_starved`, `_unreserved`, the shortcut for lenders, and the guard's allowance for idle files, which nothing called.

## The options

| Option | Outcome |
| --- | --- |
| A lane's use is estimated from the campaign's backlog, as in a first prototype | It mended three scripts. But a request that ends leaves its files to a sick sharer, and its lane looks empty again. So shared files had to be kept out, and then two healthy productions over the same files have no lane at all. Nor can an estimate be asserted |
| **Each file in a lane bears the lane's number until it is released** | Chosen. The books are exact, so `validate.py` derives them again and checks the rule. Files that only healthy campaigns share may go in. It takes a column of 4 bytes a file, of which only the written pages use memory |
| A lane is filled last, when other room has run out | Not built. A task of a third of the cap would keep another third idle. Filled first, a busy lane keeps nothing idle |
| One lane for each request | Not built. One owner's failing requests would each take a task from the door |
| One lane for the whole line, kept by the guard | Not built. The guard's proof assumes that earlier turns finish, so it does not protect a chain from a linked campaign before it that falls sick |
| **A chain's own width** | Chosen. It is worked out with the line, beside the loop |
| A door of a 32nd, or **a 16th** | With a cap of 60 files, a 32nd is under two files, and one sick newcomer used it up. A 16th lowers the ceiling for a request of a higher priority from 98% to 94% |

## What failed on the way

- **Pins for other campaigns in a lane.** Three healthy campaigns over the same files clogged each other's lanes, and waited for an unrelated slow production to end. Such files now stay outside.
- **Lanes that nobody could use.** Beside a paused sharer, six campaigns kept 10 of the last 11 free files idle, and 57 unlinked tasks waited. A campaign now gives up its lane while its next task would leave files for others.
- **The guard against the lanes.** The guard's proof counts on the whole cap. Its first task lacked the room of lanes whose campaigns the guard itself refused. That task may now take those lanes.
- **The lanes against the guard.** The third random site had a healthy request with a free lane, which the guard refused for good. The guard kept its room for a first task that idle files kept out, and that was neither held nor paused. After an hour, the line now gives way.
  Letting a lane pass the guard was not tried. A failover would then find no fixed order.
- **A production's window, counted from the room beyond the door,** cost it a 16th of the buffer for nothing, since the window already left a 17th free.
- **An invariant that repairs itself proves nothing.** Lanes must be withdrawn when a node is lost, and that would hide any fault of the rule. So the withdrawal comes before a step's bookings, and the check after them.
  It at once found that a read under way for an abandoned task is room that is being freed, too.
