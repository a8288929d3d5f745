"""`caulk log tail` has passed a put. A recovery gives that up, and no record.

What happened: the tail ended, and said that its receipt was contradicted.
What should: it prints the next record, and none twice.
"""

import signal

from plumbing import CAULK, SCRATCH, Cluster, b64, caulk, endpoints, judge, launch, until


def records():
    return [line.split()[1] for line in output.read_text().splitlines()]


def append(data):
    return c.call(1, "/v3/log/append", {"data": b64(data)}).get("receipt")


def is_passed(index):
    """By a tail that began later, and so by the command's too, if that has had its turn."""
    for line in c.send(1, "/v3/log/tail", {"from": index}, timeout=60):
        return b'"next"' in line


c, output = Cluster(3, "--fsync-window=200ms --request-timeout=3s").found(), SCRATCH / "tail"
first = until(lambda: append("first"))
tail = launch(CAULK, "log", endpoints(1, 3), "tail", stdout=output.open("w"))
assert until(lambda: "first" in records()) and until(lambda: c.status(3)["applied_index"] >= int(first["index"]))
c.kill(3)
assert until(lambda: c.put(1, "key"))
assert is_passed(c.status(1)["applied_index"]) and is_passed(c.status(1)["applied_index"])
tail.send_signal(signal.SIGSTOP)
c.cut_power(1, 2)
c.wipe(1, 2)
c.start(*c.all)
assert until(lambda: set(c.states().values()) == {"lost"})
assert until(lambda: caulk("recover", endpoints(*c.all))[0]) and caulk("recover", endpoints(*c.all), "--accept-loss")[0]
assert until(c.is_healthy) and until(lambda: append("second"))
tail.send_signal(signal.SIGCONT)
until(lambda: tail.poll() is not None or "second" in records())
judge("second" not in records() or records().count("first") > 1, f"it printed {records()}; its exit status: {tail.poll()}")
