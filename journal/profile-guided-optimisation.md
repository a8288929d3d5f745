# Profile-guided optimisation

## Problem

A node runs through much code once for each batch, and [no function is hot](cpu-per-write.md) enough to be worth tuning by hand.

## Decision

`cargo xtask dist` profiles `caulk-lab train`, and compiles the program that we ship with those counts.
