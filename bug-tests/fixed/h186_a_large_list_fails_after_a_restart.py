"""Each member in turn is restarted, and is asked for a list of 40 MB as soon as it listens.

What happened: the list failed with RESOURCE_EXHAUSTED, which etcd's clients do not retry.
What should: it waits for the member's state. If that takes long it fails as UNAVAILABLE, and the next try is answered.
"""

import time

from plumbing import Cluster, b64, judge

UNAVAILABLE = 14


def list_as_a_client_would(n: int) -> int | str:
    for _ in range(3000):
        answer = c.call(n, "/v3/kv/range", {"key": b64("/pods/000"), "range_end": b64("/pods/040")}, timeout=60)
        if "kvs" in answer or answer.get("code", UNAVAILABLE) != UNAVAILABLE:
            break
        time.sleep(0.01)
    return len(answer["kvs"]) if "kvs" in answer else str(answer)


c, listed = Cluster(3).found(), []
assert all(c.put(1, f"/pods/{number:03}", "v" * 2**20) for number in range(200))
for member in (1, 2, 3):
    c.kill(member)
    c.start(member)
    listed.append(list_as_a_client_would(member))
judge(listed != [40] * 3, f"listed: {listed}")
