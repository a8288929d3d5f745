# One slow machine

## Problem

Among [720 clusters](findings/a-fleet-loses-a-rack.md), those with a member on a machine whose host took much of its time had most of the falls in the rate. Four quick voters are enough to commit, so one slow machine should cost the others' clients nothing.
