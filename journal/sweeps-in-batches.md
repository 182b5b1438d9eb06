# Sweeps in batches
