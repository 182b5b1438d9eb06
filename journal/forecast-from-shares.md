# A forecast from measured paces
