# Where the time goes in a rack outage

## The questions

1. **Does a full machine keep its rate when its disk and link are its own?** On one machine, survivors and returning nodes share processors, a page cache and
   a disk, and a message takes microseconds. Five machines are the fewest that give each member of a cluster its own. They hold nine clusters at 8,000 writes a second with
   logs of 2 GB, and each disk is held to nine nodes' share.
2. **Which phase has the long tail when 600 clusters return together, and are the machines then busy or waiting?** One machine cannot hold 3,600 nodes, and five machines have no tail.
