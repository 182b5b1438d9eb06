"""Making a cluster's folder, and running the cluster that it describes."""
