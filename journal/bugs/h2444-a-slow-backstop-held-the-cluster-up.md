# H2444: a slow backstop held five healthy voters to its own pace

**Status: fixed.** A reading of 5d6fa5e9 suspected it, and a test on real processes showed it.

**How it showed.** The backstop's disk fell to 2 MB a second. The cluster fell from 8,000 writes a second to 2,500 and stayed there, and `caulk status` said that it was healthy.

**Cause.** A backstop failed only by making no progress for half an election timeout.

**Fix.** The leader times how long the backstop takes to reach what the voters could commit. If that is over a tenth of an election timeout for five timeouts on end, it has failed, and rests for sixty. `caulk status` then warns that there is no backstop.

**Cost.** A backstop that is always over 100 ms away protects writes for only 7 s in each minute. Each new try slows writes for that long.

**What is left.** One that is less than 100 ms behind still sets the pace, with no warning.

**Test.** The script `h2444_a_slow_one_is_given_up`, and the planted bug `a-slow-backstop-stays`.
