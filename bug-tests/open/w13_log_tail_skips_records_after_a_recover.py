"""`caulk log tail` follows a member that goes down. `caulk recover` gives up ten records, twelve new ones are appended,
and the member returns.

What happens: the new history uses the same indexes, and the tail resumes by index. It skips the first new records.
What should: it prints them all, or ends with an error.
"""

import time

from plumbing import CAULK, SCRATCH, Cluster, caulk, endpoints, judge, launch, until


def append(n, *records):
    assert all(caulk("log", "append", record, endpoints(n))[0] for record in records)


def printed():
    return [line.split()[1] for line in output.read_text().splitlines()]


# A short window keeps writes quick while one member is down.
c, output = Cluster(3, "--fsync-window=200ms").found(), SCRATCH / "tail"
tail = launch(CAULK, "log", "tail", endpoints(2), stdout=output.open("w"))
append(1, "first")
time.sleep(1)
c.kill(3)
append(1, *(f"old{number}" for number in range(10)))
assert until(lambda: "old9" in printed())
c.cut_power(1, 2)
c.wipe(1)
c.start(1, 3)
assert until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0])
new = [f"new{number}" for number in range(12)]
append(3, *new)
c.start(2)
assert until(lambda: new[-1] in printed() or tail.poll() is not None)
missed = [record for record in new if record not in printed()]
judge(missed and tail.poll() is None, f"the tail missed {missed}, and has ended: {tail.poll() is not None}")
