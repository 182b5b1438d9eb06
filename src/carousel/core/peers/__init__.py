"""Who is connected, the storage nodes' shares of the cap, and barriers."""
