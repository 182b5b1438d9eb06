"""Decides which tasks get room and where the drives go. docs/internals/steering.md has the rules.

open      a task for all of whose inputs room is booked
debt      a file that is booked and not yet ordered
lead      an input at which a passing drive opens the task
stop      a campaign's leads on one cartridge
linked    a campaign that has tasks with several inputs
pin       a booked file that an unopened task of a linked campaign reads
hub       a debt that does not lead, and that many unopened tasks read
line      the guard's order of the linked tasks; its head is the first unopened one
sponsor   the campaign for which a task was opened, which need not be its own
guest     a pin that was made for a request, by relief or in passing; not charged to a sweep
loan      a file that was booked for a request
backlog   the inputs of tasks that wait for a slot or for their owner
patience  how long a campaign can wait for its next drive
"""
