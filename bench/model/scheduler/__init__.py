"""One recall scheduler for productions and requests. one.py runs it.

open      a task for all of whose inputs room is booked
debt      a file that is booked and not yet read
lead      an input at which a passing drive opens the task
linked    a task with several inputs
pin       a booked file that an unopened task reads
line      an order of the linked tasks that is known to fit; its head is the first unopened one
guest     a pin made for a request, by relief or in passing; not charged to a sweep
loan      a file that was booked for a request
spare     a loan that may be evicted, since all who still claim it have chosen that
sponsor   the campaign for which a task was opened, which need not be its own
backlog   the inputs of tasks that wait for a slot
patience  how long a campaign can wait for its next drive
"""
