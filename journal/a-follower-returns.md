# A follower returns without starving the writes
