"""All five lose power under load, and each disk drops a different part of its last two seconds.

What happens: the cluster goes on without the last writes, although the best disk records a commit that the other
four do not reach.
What should: promise 2. It reports a possible loss.
"""

from plumbing import judge
from plumbing.power import Moment
from plumbing.racks import Racks

c = Racks("-----").found()
c.write_for(1, 3)
moments = []
for n in c.all:
    moments.append(Moment(c, n))
    c.write_for(1, 0.2)
c.write(1, "precious")
c.cut_power(*c.all)
for moment in moments:
    moment.drop_later_writes()
c.start(*c.all)
read = c.resumes(1) and c.get(1, "precious")
judge(read == [], f"an acknowledged key reads as {read}: {c.states()}")
