# The baseline is c72f318

## Problem

A gain in speed means something only against a fixed build that is correct and can be measured in the same way.

## How we knew

The same build's speed moves with its machine, [by 30% within minutes](cpu-per-write.md) on some. So old figures cannot
be compared with new ones, and the old build must be run again beside the new.

## Options

We could wait until a long simulation had been clean, or take a commit once every bug then known to lose data was fixed.
We did the second.

## What failed

Later runs found more bugs in that commit, among them [a replaced machine that could be counted twice](seats.md). And we
first named it by a tag, `baseline`, which does not reach a clone.

## Decision

"The baseline" means **c72f318**. It is the last commit before any work on speed, and it has `caulk-lab bench`. It is
for measuring against, and not for keeping data. Its metadata and its peers' messages are not those of later commits.

The later work on [fitting more clusters on a machine](findings/results-of-0-1-performance.md) is measured against 0785927 instead.
