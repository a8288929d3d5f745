# Where the time goes before the first write after a rack outage
