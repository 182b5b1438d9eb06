# A notice with no mark came after its marked repeat

In the lab's `productions 373`, the leader was paused 0.6 s after it had raised a notice. Its successor sent that with `maybe_repeat`. The first try was recorded 3 s later, once the old leader woke.
The record does not say which of two things happened, so both were dealt with.

**The leader sent it after waking.** It confirmed its lead before each try, but took an answer from before the pause for a present one. The pause could also fall in a webhook's
handshake, or between a command's start and the writing of its input.

Now a confirmation that is over 1 s old is repeated, once a webhook is connected or just before a command starts. The limit doubles each time, so that a slow log cannot keep alarms back.
A command's input is a file in memory, which is whole before it starts.

**The command had its notice, and was paused with its machine.** No sender can prevent that, short of marking every notice. The judge went by when each command wrote its row, and now goes by when each was started.
It still fails two tries with no mark, and one that is started after the repeat.
