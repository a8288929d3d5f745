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
