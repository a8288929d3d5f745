# Logged renewals, and a clock that stops

**Problem.** Four demands pull against each other. A lease never ends earlier than an acknowledged renewal promised.
A deposed leader renews nothing. An outage expires no lease. Repeated elections do not keep a dead lease alive.

**Options.** These were weighed by argument; only the last was built.

1. etcd's: renewals live in the leader's memory, and every new leader restarts every lease. Elections that come more
   often than the TTL then keep a dead lease for ever, and a renewal needs a check of leadership anyway.
2. Deadlines by the wall clock, in the log. This trusts five clocks to agree, and an outage expires everything.
3. Renewals are entries, and deadlines are readings of a *lease clock* that is part of the state. Every entry carries
   a reading, and a new leader resumes from the last. So the clock never outruns real time, and stops in an outage.

**Choice.** The third. A renewal is an entry of about 80 bytes that shares its batch's sync, and its commit is the
proof of leadership. Two rules complete it:

- The first change of leader after a renewal restores the full TTL, since the holder may need time to find the new
  leader. Later changes do not, so a dead lease lasts at most two TTLs of the lease clock.
- A leader that has lost its quorum, or was paused, does not know it at once, and expiries that it wrote meanwhile could
  be committed later. So its clock may run only half an election timeout past the next reading that is due to commit.

An idle leader logs the clock only while leases exist, and more rarely the longer it has led and the further off the
next expiry is: every half election timeout at most, every 30 s at least.

**Given up.** A lease ends a quarter of an election timeout late, to cover the time that a renewal's answer took: one of
3 s ended after 3.25 s on five real nodes. A leader whose own clock runs fast ends long leases early by that much, as etcd's does.
A change of leader visits every lease once, and gives those of one TTL the same deadline. With 20,000 leases on a busy
machine, a handover and the next write took 65 ms; later all ended within 0.4 s, and the slowest write meanwhile took 14 ms.
