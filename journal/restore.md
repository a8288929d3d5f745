# Restoring members apart

## Problem

As in etcd, an operator restores a backup on each machine separately. Members that were restored alike must form one
cluster. Members that were restored differently must not.

## How we knew

It follows from how etcd's operators restore. Nothing was measured.

## Options

Only the design below was recorded.

## What failed

Nothing that we recorded.

## Decision

The cluster's id is a hash of the backup's digest, the members, the token and the revision bump. So members that were
restored alike agree without talking, and others refuse each other. They start like nodes that lost power, by asking
their peers, and need no `caulk init`. `caulk import` writes a backup, so that there is only one way into a new cluster.

**That was wrong, and has been replaced.** Nothing that follows from the file and the flags is secret, or new. It let [a client forge
entries](bugs/s03-forged-entries.md), and [a member that was restored again](bugs/w07-a-member-restored-again.md) pass for the first. The members now
draw the ids together at their first start, and [take the revision from the clock](bugs/w05-import-reuses-revisions.md).
