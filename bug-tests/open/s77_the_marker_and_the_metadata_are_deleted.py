"""Every member loses its marker of authentication, its memo, its metadata, its checkpoints and its older segments.
Those had the entries that turned it on and signed root in.

What happens: anybody can run `caulk recover`.
What should: it takes an administrator.
"""

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(3, "--fsync-window=0 --retain-bytes=2MB --segment-bytes=1MiB --bcrypt-cost=4").found()
c.write_megabytes(1, 4)
checkpoints = lambda n: [file for file in c.dir(n).glob("checkpoint-*") if file.name[-1].isdigit()]
assert until(lambda: all(checkpoints(n) for n in c.all))
token = c.turn_authentication_on()
for _ in range(6):
    assert until(lambda: c.put(1, "large", bytes(1_000_000), token=token))
assert until(lambda: len({c.status(n).get("last_index") for n in c.all}) == 1)
c.cut_power(*c.all)
for n in c.all:
    for file in [*c.dir(n).glob("authentication*"), *c.dir(n).glob("meta-*"), *c.dir(n).glob("checkpoint-*"), *sorted(c.dir(n).glob("log-*"))[:-3]]:
        file.unlink()
c.start(*c.all)
assert until(lambda: set(c.states().values()) == {"lost"})
said = caulk("recover", endpoints(*c.all))[1]
judge("needs https" not in said, f"a stranger is told: {said[-200:]}")
