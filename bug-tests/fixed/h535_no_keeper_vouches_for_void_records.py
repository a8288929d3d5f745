"""A rack of three loses power, and returns with whole logs but a flipped bit in each copy of its metadata. Two voters
and both keepers never stop.

What happened: a loss is reported, since no keeper is known to have run ever since.
What should: promise 5. Writes resume without a person.
"""

import time

from plumbing import overwrite
from plumbing.racks import Racks

c = Racks("aaabc", keepers="bc").found()
c.write(4, "before")
time.sleep(7)
c.cut_power(1, 2, 3)
for n in (1, 2, 3):
    for path in c.dir(n).glob("meta-*"):
        data = bytearray(path.read_bytes())
        data[40::512] = bytes(byte ^ 1 for byte in data[40::512])
        overwrite(path, 0, data)
c.start(1, 2, 3)
c.judge_whether_it_resumes(4)
