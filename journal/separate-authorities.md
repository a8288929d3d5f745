# Separate authorities, and a log of who did what

## The problem

In a trial of a fleet, Prometheus's certificate could write to every cluster, a fleet file had no way to give peers an authority of their own, and adding or deleting a user logged nothing.
The options below were weighed by argument, and only the chosen ones were built.

## Monitoring

The client port accepts a second file of authorities, and gives their certificates only the pages of a metrics port. A metrics port for each member would have needed a third port in the lock,
and holds silence alerts by the client URL. A list of common names would fail open for any name that somebody forgot.

A connection has full rights only if its chain leads to a clients' authority and to none of monitoring's. So an authority for monitoring may lie below the clients' one. The same authority in both files is an error.
The price is two more checks of the chain in each handshake, and only where the file is given.

## The log

The line is written by the member that takes the call, since only that one knows the address. To put the caller in the replicated log would have named a token's user on every member, and outlasted a kill,
but it needs a new format, and records no refusal. So a member names the users of the tokens that it has issued, and other tokens by a mark that the login's line has too.

Each call has its own description. One that prints the whole request is used only for types that have no password or value.

The existing throttle, one line of a kind in 10 s, would lose most of an ordinary script's calls. One ration for all would let a stranger's refused calls hide an administrator's. So there is a ration for each source, call and
ending, and one for each ending. Together they allow three lines a second in the long run. The first version took the account of an address for the source. That ends with its last connection, so a flood of short connections was logged in full, as the test showed. A range deletion that has deleted keys [is not rationed](bugs/s3083-a-range-deletion-could-be-hidden-from-the-audit-log.md).
