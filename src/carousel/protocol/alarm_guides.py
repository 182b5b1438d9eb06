"""The table of alarms: how urgent each kind is, what it puts at risk, and how to cure it.

Notices, the page, the metrics, `carousel explain` and the manual all come from this table.
Hooks' notices are stored, so a kind is never renamed or removed.
"""

from typing import Literal

import msgspec

Severity = Literal["critical", "warning", "info"]
Subject = Literal["campaign", "cartridge", "node", "hook", "site"]

URGENCY: dict[Severity, str] = {
    "critical": "act now",
    "warning": "it can wait until morning",
    "info": "it can wait for a working day",
}


class Guide(msgspec.Struct, frozen=True):
    subject: Subject
    severity: Severity
    meaning: str
    at_risk: str
    cure: str


_TIME = "Only time. No data is at risk."
_OWN_TIME = "The campaign's time, and that of campaigns that share its files. No data is at risk."
_SITE_TIME = "Every campaign's time. No data is at risk."
_RESULTS = "Some committed outputs may be wrong. People who use them should know."
_NEXT_FAULT = "Nothing yet, but the cluster survives fewer faults than it should."

GUIDES: dict[str, Guide] = {
    "campaign_stalled": Guide(
        "campaign",
        "warning",
        "The campaign has stopped advancing, and no other alarm names the cause.",
        _OWN_TIME,
        "`carousel why NAME` names the cause and the command that ends it. If somebody stopped "
        "something on purpose, ask that person before you undo it.",
    ),
    "campaign_failing": Guide(
        "campaign",
        "warning",
        "Every task of the campaign fails. Only a probe runs now and then.",
        _OWN_TIME,
        "`carousel failures NAME` shows the logs. The owner mends the command with `carousel "
        "amend`. If other campaigns wait for this one, `carousel suspend NAME` frees them.",
    ),
    "campaign_too_large": Guide(
        "campaign",
        "warning",
        "A task of the campaign needs more buffer than is in service.",
        _TIME,
        "Bring the absent storage nodes back, lift the buffer's limit, or raise the cap with "
        "`carousel cap`. Otherwise the owner abandons the task.",
    ),
    "campaign_yielded": Guide(
        "campaign",
        "info",
        "The campaign held others up for too long, and has given up claims.",
        "Some of its files will be read from tape again.",
        "`carousel why NAME` says what stopped the campaign. It returns once that is mended.",
    ),
    "tasks_overdue": Guide(
        "campaign",
        "warning",
        "Some tasks have run far longer than the others, or cannot store their outputs.",
        _OWN_TIME,
        "`carousel logs NAME TASK` shows a running task's log. The owner can defer or abandon the "
        "task, or set a time limit with `carousel amend`.",
    ),
    "tasks_outlast_workers": Guide(
        "campaign",
        "warning",
        "Workers keep ending before these tasks finish.",
        "The slot time that each attempt wastes. No data is at risk.",
        "Start workers that live longer than the tasks run, or abandon the tasks.",
    ),
    "tasks_restarting": Guide(
        "campaign",
        "warning",
        "Tasks keep starting again, through no fault of their command.",
        "The slot time that each attempt wastes. No data is at risk.",
        "`carousel failures NAME` names the cause and the hosts. Mend those hosts, or take them "
        "out with `carousel drain HOST`.",
    ),
    "redo_unfinished": Guide(
        "campaign",
        "warning",
        "A redo was begun and never finished.",
        _RESULTS,
        "The owner gives the redo again, with the command in the alarm.",
    ),
    "files_not_taken_in": Guide(
        "campaign",
        "warning",
        "New files match an open campaign, and cannot become its tasks.",
        "The campaign's results lack those files. The files themselves are safe.",
        "Mend the cause that the alarm names, or close the campaign with `--leave-out`.",
    ),
    "outputs_cramped": Guide(
        "campaign",
        "warning",
        "The campaign has no room for further outputs, so it starts no task.",
        _OWN_TIME,
        "Deliver or delete outputs, raise the group's limit, or add a storage node.",
    ),
    "outputs_doubtful": Guide(
        "campaign",
        "warning",
        "A process failed inside tasks that have committed, so their outputs may be cut short.",
        _RESULTS,
        "The owner runs `carousel redo NAME --name NEW --doubtful`, or excuses the failure if it "
        "is harmless.",
    ),
    "outputs_outdated": Guide(
        "campaign",
        "warning",
        "An input file has changed since a committed task read it.",
        _RESULTS,
        "`carousel inventory outdated NAME` lists the tasks. The owner redoes them, or accepts "
        "their outputs.",
    ),
    "restore_unaccepted": Guide(
        "campaign",
        "warning",
        "A restore has forgotten the latest decisions, so the campaign and its steps are held.",
        "The campaign's time. If it is accepted as it stands, it may run a replaced command, "
        "deliver withdrawn outputs, or remove outputs that were to be kept.",
        "The owner gives each command since the backup again, in its first order: every `amend`, "
        "`redo`, `cancel` and new step. Only then comes `carousel accept NAME`.",
    ),
    "campaign_set_aside": Guide(
        "campaign",
        "warning",
        "Two leaders have met an error or an endless turn over the campaign, so it and its steps "
        "are held.",
        "The campaign's time, and the room that its claims keep. Nothing of it is lost.",
        "It is a bug: report the traceback in the coordinators' logs. `carousel resume NAME` tries "
        "again, and `carousel cancel NAME` frees its room.",
    ),
    "outputs_lost": Guide(
        "campaign",
        "critical",
        "No good copy is left of some committed outputs.",
        "Those outputs are gone, and the cause may take more. Their inputs are safe on tape.",
        "Find out why both copies went: look at the storage nodes' disks and logs. Then `carousel "
        "outputs NAME` names the outputs, and `carousel redo` makes them again.",
    ),
    "outputs_not_found": Guide(
        "campaign",
        "critical",
        "Delivered outputs are missing from their destination, and no storage node has them.",
        "Those outputs may be gone. Their inputs are safe on tape.",
        "Put the files back at the destination and give `carousel retry NAME`, or redo the tasks.",
    ),
    "outputs_stranded": Guide(
        "campaign",
        "critical",
        "Both copies of some committed outputs are on storage nodes that do not answer.",
        "Those outputs are lost if the nodes' disks are. Do not wipe the disks.",
        "Start the nodes that the alarm names. Give `carousel node destroyed` only for a disk "
        "that is gone for good.",
    ),
    "delivery_failing": Guide(
        "campaign",
        "warning",
        "The campaign's destination does not take or show its files. Delivery is being retried.",
        "The outputs stay on the storage nodes, so the output area fills. No data is at risk.",
        "Mend the destination or its credentials. If it has moved, the owner or an operator names "
        "the new place with `amend --destination`. `--no-destination` ends all delivery, so leave "
        "that to the owner.",
    ),
    "delivery_refused": Guide(
        "campaign",
        "warning",
        "Another file stands at an output's path at the destination, and is never overwritten.",
        "The outputs stay on the storage nodes. No data is at risk.",
        "The owner moves that file and gives `carousel retry NAME`, or chooses other paths.",
    ),
    "delivery_not_archived": Guide(
        "campaign",
        "info",
        "The destination has had an output for long, and has not put it on tape.",
        "The outputs stay on the storage nodes. No data is at risk.",
        "Ask the destination's site whether it archives that folder.",
    ),
    "cartridge_unreadable": Guide(
        "cartridge",
        "warning",
        "No file can be read from the cartridge.",
        "The tasks that need its files wait. The cartridge itself may be damaged.",
        "Tell the tape site. `carousel hold CARTRIDGE` keeps it out of the drives meanwhile. Once "
        "it is mended, undo that and give `carousel retry` for each campaign.",
    ),
    "storage_awaited": Guide(
        "node",
        "critical",
        "Campaigns cannot start until this storage node answers.",
        _SITE_TIME,
        "Start the node, on its own host. If that will take long, `carousel node write-off NAME` "
        "goes on without it.",
    ),
    "storage_away": Guide(
        "node",
        "warning",
        "A storage node does not answer. The others carry on, and copy its outputs.",
        "Its share of the buffer is out of use. Its outputs have one copy until they are copied.",
        "Start the node on its own host, with its own data folder. Never start it elsewhere with "
        "an empty folder. Give `carousel node destroyed NAME` only if its disk is gone for good.",
    ),
    "disk_too_small": Guide(
        "node",
        "warning",
        "A storage node's disk has less room than its share of the cap.",
        _TIME,
        "Free space on that disk, or lower the node's `buffer_bytes` and restart it.",
    ),
    "drain_stuck": Guide(
        "node",
        "info",
        "A draining storage node cannot hand its much-read files to the other nodes.",
        "Nothing, while the node stays up.",
        "Look at the logs and disks of the nodes that the alarm names. Do not stop the draining "
        "node yet.",
    ),
    "node_runs_twice": Guide(
        "node",
        "warning",
        "Two processes run as one storage node. The newer process is refused.",
        "Nothing, while the older process runs.",
        "Stop the newer process, at the address in the alarm.",
    ),
    "witness_needed": Guide(
        "node",
        "critical",
        "A storage node that is leaving, or is destroyed, is still needed as a witness.",
        "Without it, the coordinators may be unable to commit, or to start again.",
        "Keep the node running if you can. Name other `witnesses` in cluster.toml, and restart "
        "all coordinators together.",
    ),
    "bulk_file_damaged": Guide(
        "node",
        "critical",
        "A file of the catalog is damaged on this coordinator's disk.",
        "The disk may be failing. With one coordinator, that part of the catalog needs a backup.",
        "Follow the steps in the alarm, and check the disk.",
    ),
    "outputs_forgotten": Guide(
        "node",
        "info",
        "A storage node keeps outputs that were made after the backup that you restored.",
        "They take room in the output area. No data is at risk.",
        "Once the tasks have run again, `carousel node tidy NAME` deletes those outputs.",
    ),
    "coordinator_missing": Guide(
        "node",
        "warning",
        "A coordinator does not answer, or waits to rejoin.",
        "All work stops if half of the coordinators are out. No data is at risk.",
        "Start the coordinator on its own host. Its log says what it waits for. If its disk is "
        "lost, start it with an empty data folder.",
    ),
    "certificate_expiring": Guide(
        "node",
        "warning",
        "A certificate expires soon, or has expired.",
        "Its holder is refused from then on.",
        "Give `carousel renew NAME` where `init` ran, and copy `secrets/` to the node.",
    ),
    "leader_out_of_reach": Guide(
        "node",
        "warning",
        "Some machines reach the leader only through another coordinator.",
        _NEXT_FAULT,
        "Mend the network or the firewall between those machines and the leader.",
    ),
    "node_out_of_reach": Guide(
        "node",
        "warning",
        "A node or some workers run, but are cut off, too slow, or refused.",
        "The cluster carries on without them, more slowly. No data is at risk.",
        "Look at the log, the network and the disk of each machine that the alarm names.",
    ),
    "settings_not_applied": Guide(
        "node",
        "warning",
        "The node's cluster.toml cannot be read, or says something other than what is in force.",
        "The edit has no effect, and a restart may apply it, or fail, when nobody expects that.",
        "Give the command in the alarm, or put the file back as it was.",
    ),
    "hook_failing": Guide(
        "hook",
        "warning",
        "A hook takes no notices. They are kept, and tried again.",
        "The people behind that hook hear of no alarm.",
        "Mend the hook's server or program, or `carousel notify add` it again under its name.",
    ),
    "buffer_too_small": Guide(
        "site",
        "critical",
        "The buffer in service is too small for the running campaigns to finish.",
        _SITE_TIME,
        "Bring storage nodes back, lift the buffer's limit, raise the cap, or suspend a campaign "
        "that the alarm names.",
    ),
    "outputs_degraded": Guide(
        "site",
        "critical",
        "Some outputs have one copy, and a second copy cannot be made.",
        "The loss of one more disk would lose those outputs.",
        "Bring a storage node back, add a node, or make room in the output area.",
    ),
    "outputs_unspread": Guide(
        "site",
        "info",
        "Both copies of some outputs are in one rack or on one host.",
        "The loss of that rack or host would lose those outputs.",
        "They are moved unattended once another rack has room. Give another rack room.",
    ),
    "witnesses_unspread": Guide(
        "site",
        "info",
        "Over half of the witnesses are in one rack.",
        "All work would stop if that rack failed. No data is at risk.",
        "Name the `witnesses` that the alarm lists, and restart all coordinators together.",
    ),
    "tape_down": Guide(
        "site",
        "critical",
        "Nothing can be read from a library: its tape service, its site or its drives are down.",
        "Every campaign that reads there stops once its staged files are used. No data is at risk.",
        "If an operator has limited the drives, ask that person. Otherwise start the tape service "
        "on its own host. If it runs, `carousel library check FILE` tests the site and the "
        "credentials.",
    ),
    "tape_trouble": Guide(
        "site",
        "warning",
        "Many reads from tape fail, so reading is slowed and retried.",
        _TIME,
        "`carousel library check FILE` shows the site's answer. Tell the tape site.",
    ),
    "release_lag": Guide(
        "site",
        "critical",
        "A storage node has left a delete unanswered.",
        "Files stay in the buffer for longer than the promised five minutes.",
        "`carousel status --all` shows the nodes. Look for a hung disk, and restart that node.",
    ),
    "token_expiring": Guide(
        "site",
        "warning",
        "The overlap after a renewal ends soon.",
        "Machines and people that still have the old tokens are refused from then on.",
        "Give each of them a new folder from `carousel bundle`.",
    ),
    "leader_work_failing": Guide(
        "site",
        "warning",
        "Some work of the leader fails, such as a checkpoint or a row of `status`. It is retried.",
        "Without checkpoints the log grows, and a failover takes longer.",
        "Read the leader's log, and look for a full disk. Restarting the leader hands the work to "
        "another coordinator.",
    ),
}
