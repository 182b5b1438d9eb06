"""The catalog and the scheduler: events and the time go in, instructions come out.

Nothing here touches a socket, a clock or a disk.
"""
