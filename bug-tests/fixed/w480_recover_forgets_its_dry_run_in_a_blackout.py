"""Only n4 has the write, and the dry run says that it is kept. The power fails again, and n4 is the slowest to boot.

What happened: no member remembered the dry run, so `--accept-loss` applied a plan without n4.
What should: it stops, and keeps the write once n4 is back.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(5, "--fsync-window=200ms").resuming().found()
c.kill(5)
assert until(lambda: c.put(4, "key"))
assert until(lambda: c.get(4, "key") == ["v"])
c.cut_power(1, 2, 3, 4)
c.wipe(1, 2, 3)
c.start(*c.all)
everyone = endpoints(*c.all)
assert until(lambda: c.state(4) == c.state(5) == "lost" and caulk("recover", everyone)[0])

c.cut_power(*c.all)
c.start(1, 2, 3, 5)


def verdict():
    went_on, said = caulk("recover", everyone, "--accept-loss")
    return "went on" if went_on else "keeps less" in said and "stopped"


outcome = until(verdict)
assert outcome
if outcome == "went on":
    judge(True, "it went on without n4")
c.start(4)
assert until(lambda: c.state(4) == "lost" and caulk("recover", everyone, "--accept-loss")[0])
judge(until(lambda: c.get(1, "key")) != ["v"], "the write was given up")
