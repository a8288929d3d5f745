# Keeping out web pages and other local users

## Problem

A node on loopback speaks plain text and trusts whoever connects. That includes any web page that is open on the machine.
And its run directory lies where every local user may create names.

## How we knew

At 0785927 a page of another origin deleted every key through `/v3/`, with a POST that needs no preflight. Any `Host` was
accepted, on `/admin/` too, which allows DNS rebinding. A user who made the directory that `--run-dir` named, with a
symbolic link in it, had the node overwrite a file of root's. Only the default directory had been checked.

## Options

None of these has a cost that we could measure.

| For web pages | |
|---|---|
| etcd's defaults, `*` for both `--cors` and `--host-whitelist` | Both attacks work until an operator has heard of them |
| Demand `application/json`, which forces a preflight | etcd's own examples use `curl -d`, which sends a form's type. And it does nothing against rebinding |
| Refuse every host that is not listed | Breaks `http://etcd1:2379` in a container network, and a Kubernetes service's name |
| **Refuse any `Origin` that is not listed, and any host that a stranger could register** | A public name in front of a plain-text node must be listed, unless the node advertises it |

| For the run directory | |
|---|---|
| Check the path once, at the start | The node makes the directory again if it is removed, and anybody may get there first |
| Demand that root or the user owns every directory above it | Refuses `sudo caulk dev` in a home directory |
| **Walk the path by descriptors, check the last one, and keep it** | The links on the way must be root's or the user's. Nothing that happens to the path later matters |

## What failed

`/admin/` had demanded `application/json`, in the belief that this kept pages out. A page whose name has been rebound is
of the same origin as the node, and may send any type.

## Decision

The last row of each table. The host is checked only in plain-text HTTP/1: a browser never speaks HTTP/2 without TLS, and
etcd's gRPC clients send things that are no host at all.
