# Passes over memory
