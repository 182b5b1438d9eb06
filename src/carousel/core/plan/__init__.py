"""Pure planning: the order of reads, and the proof that the buffer cannot gridlock."""
