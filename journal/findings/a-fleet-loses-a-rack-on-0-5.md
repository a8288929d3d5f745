# A fleet loses a rack, on release 0.5

## The questions

Each was written down before any machine was borrowed. They need separate machines for [the same reasons as before](../where-the-time-goes.md#the-questions).

1. Where does the time of nine full clusters go before the work on speed, when each member has its own disk and link? That takes five machines.
2. The same afterwards, on five machines again.
3. How soon is the slowest of 600 clusters back afterwards, and does a machine that its host starves still hold up the clusters that have a member on it? The first user has 45 nodes on 16 cores. The machines to be had have 8, so to give each node its share takes 161.
