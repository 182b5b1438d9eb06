"""The staged copies, and every delete of one."""
