# Lease renewals are logged, on a clock that stops

## Problem

Four demands on leases pull against each other. A lease must never end earlier than an acknowledged renewal promised. A
deposed leader must renew nothing. An outage must expire no lease. And repeated elections must not keep a dead lease
alive.

## How we knew

By argument. Only the last option was built or measured.

## Options

| | |
|---|---|
| etcd's: renewals live in the leader's memory, and every new leader restarts every lease | Elections that come more often than the TTL keep a dead lease for ever. A renewal needs a check of leadership anyway |
| Deadlines by the wall clock, in the log | It trusts five clocks to agree, and an outage expires everything |
| **Renewals are entries, and deadlines are readings of a *lease clock* that is part of the replicated state** | Every entry carries a reading, and a new leader resumes from the last. So the clock never outruns real time, and it stops in an outage |

A renewal is an entry of about 80 bytes that shares its batch's sync, and its commit is the proof of leadership. A
change of leader visits every lease once, and gives those of one TTL the same deadline. With 20,000 leases on a busy
machine, a transfer of leadership and the next write took 65 ms. Later all of them ended within 0.4 s, and the slowest
write meanwhile took 14 ms.

## What failed

No wrong guess was recorded. Two things were given up. A lease ends a quarter of an election timeout late, to cover the
time that a renewal's answer took: one of 3 s ended after 3.25 s on five real nodes. And a leader whose own clock runs
fast ends long leases early by that much, as etcd's does.

## Decision

The lease clock, with three more rules.

- A holder may need time to find a new leader. So the first change of leader after a renewal restores the full TTL.
  Later changes do not, so a dead lease lasts at most two TTLs of the lease clock.
- A leader that has lost its quorum, or was paused, does not know it at once, and expiries that it wrote meanwhile could
  be committed later. So its clock may run only half an election timeout past the next reading that is due to commit.
- An idle leader logs the clock only while leases exist. It does so more rarely the longer it has led and the further
  off the next expiry is: at most every half election timeout, and at least every 30 s.

Since then, [most renewals have no entry](renewals-without-entries.md).
