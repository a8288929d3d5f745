# Reading etcd's settings, and founding without `caulk init`

## Problem

A site that leaves etcd brings unit files, Helm values and kubeadm manifests that nobody wants to rewrite. Some of their settings
mean nothing here. Others protect something, and to go on without those is worse than not to start.

## How we knew

caulk took 28 of etcd's 90 flags, and kubeadm's defaults were fatal errors. `ETCD_*` was not read at all: a node that was given its
TLS settings that way started without them, and said nothing.

## Options

Only the last was built.

- **Ignore every unknown flag, with a warning.** `--discovery-srv` would then make each member a cluster of one, and a misspelt
  `--trusted-ca-file` would let everyone in.
- **Declare etcd's flags to the parser, hidden.** That gives a hundred fields that nothing reads, and no place for reasons, for a second
  prefix of variables, or for the file.
- **Translate first.** One table gives each of etcd's flags a treatment and a reason. The command line, both kinds of variable and the
  file are reduced to one command line of ours, which the parser then checks as it always has. Tests hold the parser and the
  documentation to the table.

## What failed

- **"The command line overrides the file"** is what everyone expects, and it is not what etcd does: given a file, it ignores its flags
  and variables. A unit with a stale `--data-dir` beside its `--config-file` works under etcd, and would have changed its meaning here. So
  we ignore them too, with a warning, and `CAULK_*` is the way to override a file.
- **Refusing a cipher suite that we lack.** A list written for Go may well have suites with CBC. To offer fewer suites is safe,
  so they now get a warning, and only a list that leaves no suite is refused.

## Decision

The table, in `settings/etcd_flags.rs`. A flag is refused only if whoever set it relies on something that would be missing.

Two of the settings needed a design of their own.

**`--auto-compaction-*` is a client of the node, not a part of it.** Every member notes the revision as time passes, and the leader sends
an ordinary Compact. So a new leader already has the notes, and the log needs no clock. The price is etcd's: a leader that has just
restarted waits out the retention once. We kept etcd's intervals too. A compaction costs us one entry, but a client that pages
through a list is used to having minutes.

**`--init-if-blank` runs the two phases of `caulk init`, and not etcd's rule.** In etcd each member that starts blank founds the same
cluster by itself. Here, three wiped members of five would then be an empty majority. So the first member by name asks all the others,
over the peer port, and one that is absent or has data stops it. What is given up is only the case in which every disk is gone.
