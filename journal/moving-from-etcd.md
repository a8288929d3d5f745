# Moving from an etcd that is in use

## Problem

A site can move only if its writers stop for seconds. Every key must keep its revisions, since clients hold them in guards and
watches, so the copy cannot go through caulk's own Put. The target: with 500,000 keys, 20,000 leases and 2,000 writes a second, the
writers stop for at most 5 s.

## How we knew

The first import read etcd at one revision, with the writers stopped, and at that size it took 44 s.

## Decision

`caulk import --follow` copies into memory while etcd is in use, and writes a backup file once the writers have stopped.
