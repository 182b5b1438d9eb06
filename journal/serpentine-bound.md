# A bound on serpentine tape

The referee needs a time that no order of reading can beat.
