# The moving gate: keepers on power-safe disks
