"""Every kind of block, with its message, its remedies, its state and its alarm.

`{name}` is the campaign, and `{others}` are the campaigns that it waits for. The other figures come
from whoever finds the block. `:size`, `:time`, `:repr` and `:#noun` format a figure, and `:if`
hides it. A clause in square brackets, or a command, is left out if one of its figures is missing.
A command is given once for each item of a list. `:raw` passes on words that are already quoted.
"""

from functools import partial

from carousel.core.blocks.block import Kind

Lasting = partial(Kind, needs_person=True)
Held = partial(Lasting, state="held")

_CURES = "{cures:raw}"
_FAILURES, _RESUME = "carousel failures {name}", "carousel resume {name}"
_RETRY, _ABANDON = "carousel retry {name}", "carousel abandon {name}"
_DECIDE = [_RETRY, "carousel defer {name}", _ABANDON]
_WORKERS, _LIFT = "carousel worker --pool {start}", "carousel limit --lift{is_limited:if}"
_WITHDRAW = ["carousel defer {to_defer}", "carousel suspend {to_suspend}", _CURES]
_ABSENT = ["carousel storage {absent}", "carousel node destroyed {absent}"]
_MORE_ROOM = [_LIFT, "carousel node drain {draining} --undo", *_ABSENT]
_ASK_OTHERS = "carousel why {others}{is_idle:if}"
_RAISE_QUOTA = "carousel group set {group} --outputs SIZE"
_NO_INTERMEDIATE = "carousel amend {root} --no-intermediate"
_OUTRANKED = "[; its priority, {priority}, is below that of {above}]"
_UNHOLD = ["carousel hold {blockers} --undo"]

# Its tasks have ended.
FINISHED = Kind("none", "it has finished", state="done")
CANCELLED = Kind("none", "it was cancelled", state="cancelled")
OPEN = Kind("none", "it is open, and waits for new files", ["carousel close {name}"], state="idle")
DELIVERING = Kind("none", "{left}", state="delivering")
DELIVERY_FAILS = Kind("delivery", "{left}", [_CURES])
DELIVERY_LATE = Kind("delivery", "{left}", [_CURES], state="delivering")
DELIVERY_REFUSED = Held("delivery", "{left}", [_CURES])
DOUBTFUL = Held("owner", "{message}", [_CURES], alarm="outputs_doubtful")
UNACCEPTED = Held("owner", "{message}", [_CURES], alarm="restore_unaccepted")
SET_ASIDE = Held("owner", "{message}", [_CURES], alarm="campaign_set_aside")
REDO_PENDING = Kind("none", "{what} is being worked out", state="queued")
HALF_REDONE = Held(
    "owner",
    "revision {revision} of {name} was withdrawn, but its outputs were never redone",
    ["carousel redo {root} --name NEW --revision {revision}"],
    alarm="redo_unfinished",
)

# It has ended, and something is amiss with its outputs.
LEFT_UNDONE = Lasting(
    "owner",
    "a cancelled redo has left {tasks:#task} with no valid output",
    [
        f"carousel redo {{name}} --name NEW {it}"
        for it in ("--task TASK{by_task:if}", "--revision {revisions}")
    ],
    state="done",
)
OUTDATED = Kind("owner", "{message}", [_CURES])
OUT_OF_REACH = Kind("outputs", "{outputs:#output} cannot be read now. {awaited}")
INPUTS_MISSING = Kind(
    "none", "{tasks:#task} before it ended with no output", ["carousel outputs {parent}"]
)
DROPPED_OUT = Kind("owner", "{cause}", ["carousel outputs {name} --remainder FILE"])
PARENT_CANCELLED = Kind(
    "none", "{parent}, whose outputs it reads, was cancelled", INPUTS_MISSING.commands
)
NOTHING_MATCHED = Kind(
    "none", "no output of {parent} had a file that matches its patterns", INPUTS_MISSING.commands
)
ROUTES_UNMATCHED = Kind(
    "owner",
    "no delivered file matches {patterns} in its routes, so files may be in the wrong place. "
    "Correct each pattern, or remove it",
    ["carousel amend {name} --routes FILE"],
)

# Its owner has stopped it, or it has yet to start.
PAUSED = Kind("owner", "it is paused", [_RESUME])
SUSPENDED = Kind("owner", "it is suspended, and claims nothing", [_RESUME])
APPROVAL = Held(
    "approval",
    "it has run the tasks of its trial, and waits for approval[ to run {tasks:#further task}]",
    ["carousel trial {name}", "carousel approve {name} --reason TEXT"],
)
ASIDE = Kind("campaign", "other campaigns go first for a while")
BARRIER = Kind(
    "buffer", "it starts once no earlier delete can take its files, and waits for {nodes}"
)
PARENT_QUEUED = Kind("parent", "it is queued until {others} starts")
GROUP_FULL = Kind(
    "campaign",
    "it is queued, since {group} may have {most:#campaign} under way",
    ["carousel group set {group} --campaigns N"],
)
RETRIED = Kind("buffer", "{tasks:#retried task} will run once there is room in the buffer")
NEW_LEADER = Kind("slots", "a new leader starts no task of it until its workers are back")

# Its tasks fail or hang.
FAILING = Lasting(
    "breaker",
    "all its tasks were failing, so only a probe runs now and then, using no retry; the next is "
    "due in {due_s:time}",
    [_FAILURES, "carousel amend {name} -- COMMAND"],
)
_KEPT = "{held_bytes:size} of buffer is kept for {held:#held task}"
_UNREADABLE = _KEPT + ", {unreadable:,} with an input that cannot be read[. The latest: {latest}]"
HELD_TASKS = Held("held", _KEPT, [_FAILURES, *_DECIDE])
UNREADABLE = Held("cartridge", _UNREADABLE, _DECIDE)
HELD_TASKS_FILL = Lasting("held", _KEPT, HELD_TASKS.commands)
UNREADABLE_FILL = Lasting("cartridge", _UNREADABLE, _DECIDE)
ON_HOLD = Kind("none", "it starts no further task until its owner acts")
DEFERRED = Kind("drives", "{tasks:#deferred task} will run in a later sweep", [_RETRY])
DEFERRED_TWICE = Held("held", "{tasks:#deferred task} failed again in the later sweep", [_RETRY])
RESTING = Kind(
    "none",
    "{tasks:#task} will be tried again after a pause, the first in {due_s:time}",
    [_FAILURES],
)
OTHER_HOST = Kind(
    "slots",
    "{tasks:#task} failed only on hosts that may be at fault, and will get the next free slot on "
    "{hosts}",
    [_FAILURES],
)
OUTLASTING = Lasting("slots", "[{no_worker}; ]{message}", [_CURES])
OVERDUE = Kind(
    "task",
    "task {task} has run for {run_s:time} on {host}[, and none has finished{is_first:if}]"
    "[, where others took up to {longest_s:time}][, where the estimate is {estimate_s:time}]"
    "[; {several:,} tasks or more are overdue]",
    [f"carousel {verb} {{name}} {{task}}" for verb in ("story", "defer", "abandon")],
    alarm="tasks_overdue",
)

# It lacks slots.
SLOTS = Kind(
    "slots",
    "it has {tasks:#task} {doing}, and {slots:#slot} in {pools}[, which it shares with {rivals}]"
    + _OUTRANKED,
    [_WORKERS],
)
MAX_RUNNING = Kind(
    "slots",
    "it runs {tasks:#task}, and its max_running is {most:,}",
    ["carousel amend {name} --max-running N"],
)
NO_WORKER = Lasting(
    "slots",
    "there is no worker in {pools}[; the last, on {last}, left {left_s:time} ago]",
    [_WORKERS],
)
NO_LESSEE = Lasting(
    "slots", "it is external, and nobody is taking its leases with client.leases({root:repr})"
)
WORKERS_SMALL = Lasting(
    "slots", "no worker in {pools} has what one task needs: {needs}", [_WORKERS]
)
HOSTS_DRAINED = Lasting(
    "slots",
    "the hosts in {pools} that could take its tasks are drained",
    ["carousel drain {drained} --undo", _WORKERS],
)
WORKERS_UNFIT = Lasting(
    "slots", "the workers in {pools} have too little time left, or failed all its tasks", [_WORKERS]
)

# It lacks room for outputs.
_MAKE_ROOM = ": delete or deliver outputs, add a node, or raise output_bytes in cluster.toml"
SHORT_OF_ROOM = Kind(
    "outputs",
    "the output of task {task}, {size_bytes:size} on {host}, waits for two storage nodes to have "
    "room for it[, as do {more:#other}][, and outputs that wait for a destination are kept to "
    "their part of the area{drops:if}]" + _MAKE_ROOM,
    ["carousel retry {to_retry}", _CURES],
)
NODES_FULL = Kind("outputs", "{shortage}, so no task is started" + _MAKE_ROOM, [_CURES])
NODES_AWAY = Kind("outputs", "{shortage}, so no task is started", [_CURES])
CANNOT_STORE = Kind(
    "outputs", "{shortage}, so running tasks cannot store theirs", [_CURES], alarm="tasks_overdue"
)
UNDELIVERED = Kind(
    "outputs",
    "its outputs fill their part of the output area until {urls} has them[ on tape{archives:if}]"
    "[, which takes approval. The trial is too large for the area{on_trial:if}]",
    ["carousel approve {name} --anyway --reason TEXT{on_trial:if}"],
)
GROUP_OUTPUTS = Lasting(
    "outputs",
    "{who} {kept_bytes:size} of outputs, and may keep {most_bytes:size}"
    "[, of which the rest is left for its steps{for_steps:if}]"
    "[, so that room is left for other groups{for_others:if}]"
    ": no further task starts until some are deleted or dropped"
    "[. Some may be kept for other groups' steps: {steps}]",
    [_CURES, _RAISE_QUOTA],
)
GROUP_PASSING = Lasting(
    "outputs",
    "{who} {kept_bytes:size} of outputs that wait for steps, so it starts only once some have been "
    "read or deleted, and room is left for other groups",
    [_CURES],
)
_COUNTED = "its outputs count towards the limit of the group {group} until they are removed"
QUOTA_NO_STEP = Lasting(
    "outputs", _COUNTED + ": submit the step that reads them", [_NO_INTERMEDIATE, _RAISE_QUOTA]
)
QUOTA_DELIVERY = Kind("outputs", _COUNTED + ", and wait for its destination", [_RAISE_QUOTA])
QUOTA_STEPS = Kind("outputs", _COUNTED + ", so it goes at the pace of {others}", [_ASK_OTHERS])
QUOTA_TOO_SMALL = Held(
    "held",
    "the group {group} keeps {kept_bytes:size} of outputs and may keep {quota_bytes:size}, which "
    "is too little for {parent} and the steps that read it[, beside {more:#other production}]. "
    "By the sizes so far, they would end under a limit of {need_bytes:size}"
    "[. Its step {stopped} is stopped by the limit of its own group]"
    "[. Some outputs stay for files that no step reads, such as {leftover:repr}]",
    [
        "carousel amend {parent} --discard-unread{leftover:if}",
        "carousel why {stopped}",
        "carousel group set {group} --outputs {need}",
        _CURES,
    ],
)

# It waits for its steps.
STEPS = Kind(
    "campaign",
    "it goes at the pace of {others}, which must read its outputs to make room",
    [_ASK_OTHERS],
)
FIRST_OUTPUTS = Kind("none", "it starts few tasks until the size of its outputs is known")
NO_STEP = Lasting(
    "outputs",
    "its outputs are intermediate, and fill their part of the output area: submit the step that "
    "reads them[. None goes for being read by another owner's step ({onlookers})]",
    [_NO_INTERMEDIATE],
)
LEFTOVERS = Lasting(
    "outputs",
    "{outputs:#intermediate output} of it fill their part of the output area, and stay for files "
    "that no step reads, such as {example:repr}",
    ["carousel amend {root} --discard-unread", _NO_INTERMEDIATE],
)
STEPS_SUPPLIER = Kind(
    "campaign",
    "it waits for {supplier}, so that its step can share its pass over tape",
    ["carousel why {supplier}"],
)

# It is a step.
PARENT = Kind("parent", "it goes at the pace of {parent}, whose outputs it reads")
FORMING = Kind("none", "it is making tasks ready from the outputs of {parent}")
LAST_TASKS = Kind(
    "none", "[all its files are staged, and {reads_tape:if}]its last tasks are running"
)
LISTING_FAILS = Lasting("outputs", "{trouble}")
OUTPUTS_AWAY = Kind(
    "outputs",
    "the outputs of {parent} that it reads are on storage nodes that are away",
    ["carousel status"],
)
STEP_TASKS_HELD = Held(
    "held", "only held or deferred tasks are left ({tasks:,})", [_FAILURES, _RETRY, _ABANDON]
)
STEP_INPUTS_GONE = Held(
    "held",
    "{tasks:#task} cannot run: {latest}",
    ["carousel redo {name} --name NEW --missing-inputs", "carousel why {parent}", _ABANDON],
)
PATTERN_UNMATCHED = Held(
    "held",
    "no output of {parent} [so far {for_room:if}]has a file that matches {patterns}, so no task "
    "runs. If that is a slip, submit the step again under a new name, and then cancel this one. "
    "If such files are rare or absent, make the pattern optional",
    ["carousel amend {name} {options:raw}", "carousel cancel {name}"],
)
PATTERN_AWAITED = Kind("campaign", PATTERN_UNMATCHED.message, PATTERN_UNMATCHED.commands)
_LIMIT_FILES = "carousel amend {name} --files-per-task {most}"
GROUP_TOO_WIDE = Held(
    "held",
    "{groups} has more files than the {most:,} that one task can read. With a limit, the group is "
    "cut into several tasks, whose partial results a further step can join",
    [_LIMIT_FILES],
)
TOO_FEW_ROUNDS = Held(
    "held",
    "{groups} still has more files than the {most:,} that one task can read. Submit this step "
    "under a new name, with outputs_of = {parent:repr}, and then cancel it",
    ["carousel cancel {name}"],
)
GROUP_LACKS_ROOM = Held(
    "held",
    "a group must be read whole, and the output area has no room for the rest of it beside the "
    "{outputs:#output} of {parent} that wait. Free or add room, let {parent} keep its outputs, or "
    "set a limit, so that groups are cut into several tasks with partial results",
    ["carousel amend {parent} {keep:raw}", _LIMIT_FILES],
)
SUPPLIER = Kind(
    "campaign", "it waits for {supplier} to stage its shared files", STEPS_SUPPLIER.commands
)
SUPPLIER_HELD = Held("campaign", SUPPLIER.message + ", and a task there is held", SUPPLIER.commands)
SUPPLIER_GIVEN_UP = Held(
    "owner",
    "{supplier}, which was to stage its shared files, has been given up",
    [_CURES, "carousel cancel {name}"],
)
NO_SUPPLIER = Held(
    "owner",
    "its shared files were never asked for: submit its file again",
    ["carousel submit FILE"],
)
SHARED_FILES_GONE = Held(
    "outputs",
    "{supplier} has no true copy of {files:#shared file} of it: the copy is gone, or the inventory "
    "has another content",
    ["carousel redo {supplier} --name NEW {tasks:raw}"],
)

# It waits for tape.
DRIVES = Kind(
    "drives",
    "it [has {share:.0%} of the reading][goes at the pace{is_alone:if}] of {drives:#drive}"
    "[ in {libraries}][, which also work for {blockers}]"
    + _OUTRANKED
    + "[, and the site orders the reads whose cartridges are not known{by_site:if}]"
    "[, but reads and mounts lately took only {at_work:.0%} of their time: the rest went on seeks, "
    "or on waiting for the storage nodes or the leader]",
    [_LIFT],
)
OWN_READS = Kind("drives", "{detail}[, which the site mounts in its own order{by_site:if}]")
UNDECIDED = Kind("drives", "its files are being worked into the order of reads[: {detail}]")
UNCOUNTED = Kind("buffer", "the storage nodes have yet to report what they hold")
UNEXPLAINED = Kind(
    "none",
    "none of its files is on order, and no cause of that is known",
    ["carousel status --all"],
)
TAPE_DOWN = Lasting("drives", "[in library {library}, ]{problem}", [_CURES], alarm="tape_down")
TAPE_AWAY = Kind("drives", "the tape service is not connected")
TAPE_SILENT = Kind(
    "drives",
    "no file has come from tape for {silent_s:time}[, though reads from {blockers} are on order]",
    ["carousel status", "carousel hold {first}"],
)
CARTRIDGES_HELD = Lasting(
    "cartridge", "all that it still needs is on cartridges that are held", _UNHOLD
)
CARTRIDGES_LINKED = Lasting(
    "cartridge", "each task that is left needs a file from cartridges that are held", _UNHOLD
)
CARTRIDGES_PIN = Kind(
    "cartridge", "its half-read tasks keep its room, and it needs cartridges that are held", _UNHOLD
)

# It lacks room in the buffer.
_WAITS = "[{who} queued, and waits][its reads wait{is_let_in:if}]"
INPUTS_AWAY = Kind("buffer", "some of its inputs are out of reach, on {nodes}")
ROOM = Kind(
    "buffer",
    _WAITS
    + " for room: {used_bytes:size} of {room_bytes:size} is in use[, most of all by {others}]"
    "[; {detail}][; {unused}]",
    [_LIFT, *_ABSENT, *_WITHDRAW, "carousel suspend {others}{is_stalled:if}"],
)
ROOM_IDLE = Kind(
    "buffer",
    "[it needs {need_bytes:size} at once, and ][it gets no room, since {is_vague:if}]"
    "{idle_bytes:size} of the buffer's {room_bytes:size} stands idle for {others}",
    _WITHDRAW,
)
SHARED_LIMIT = Lasting(
    "buffer",
    "its owner's held and stalled requests keep all the room that one owner's may",
    ["carousel suspend {blockers}", _CURES],
)
TURN = Kind(
    "buffer",
    _WAITS + " until there is an order in which all campaigns can finish: [together they need "
    "{need_bytes:size} of buffer, and ]there is {room_bytes:size}, with {used_bytes:size} in use"
    "[; {detail}][; part of the buffer is kept for {others}]",
    _WITHDRAW,
)
BEHIND_OTHERS = Kind("campaign", _WAITS + " for its turn[: {detail}]", [_CURES])
_FILES_WAIT = "its remaining files wait for {others}, "
SHARER_STANDS = Kind("campaign", _FILES_WAIT + "which cannot run", _WITHDRAW)
SHARER_RETRIES = Kind("campaign", _FILES_WAIT + "whose tasks are being retried", _WITHDRAW)
SHARER_PINS = Kind("campaign", _FILES_WAIT + "whose tasks are half read", _WITHDRAW)
SHARER_SLOW = Kind(
    "slots",
    "its files are read as fast as {others}, with which it shares them, can get slots in {start}",
    [_WORKERS, _CURES],
)
TOO_LARGE = Lasting(
    "buffer",
    "{name} no longer fits: {detail}",
    [*_MORE_ROOM[1:], "carousel abandon {name} {task}", "carousel cancel {name}{is_whole:if}"],
    alarm="campaign_too_large",
)
OUT_OF_USE = Lasting(
    "buffer",
    "{name} waits for the part of the buffer that is out of use[: {unused}]"
    "[. Without that, {detail}]",
    _MORE_ROOM,
    alarm="campaign_too_large",
)
GRIDLOCK = Kind(
    "buffer",
    "the live buffer of {room_bytes:size}, on {nodes:#node}, is too small for the campaigns that "
    "are running: [they need {need_bytes:size}]"
    "[no order of their tasks fits beside the {used_bytes:size} on disk]",
    [*_MORE_ROOM, "carousel suspend {blockers}"],
    alarm="buffer_too_small",
)

# These only add to another block.
NOTE = Kind("none", "{text}", [_CURES])
BACKLOGS = Kind("none", "the files that it shares with {others} wait for a backlog")
TASKS_WAITING = Kind("none", "{tasks:#task} for new files must wait for room in the buffer")
GATHERING = Kind("none", "{outputs:,} of them wait for others of their datasets")
OWN_TASKS_HELD = Kind("none", "{tasks:#task} of its own wait for `carousel retry {name}`")
OTHERS_GO_ON = Kind("none", "the tasks that need no file from there go on")
YIELDS_SOON = Kind("none", "claims that hold it up for {left_s:time} more are given up")
MAY_YIELD = Kind("none", "`carousel limit --yield-after TIME` ends such waits unattended")
EARLIER_CUTS = Kind(
    "none", "an earlier release may have cut its groups into tasks with partial results"
)
