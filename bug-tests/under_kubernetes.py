"""A real control plane runs on five members, through the outage of a rack of three and then a rolling restart.

Every write that the API server acknowledged must be there, a watch must miss none, and rollouts must go on. Calls may
fail meanwhile, and nothing is timed. `cargo xtask stage kubernetes` runs it, and gives it the folder of Kubernetes' programs.
"""

import itertools
import signal
import sys
import threading
import time
from pathlib import Path

from plumbing import Cluster, judge, until
from plumbing.control_plane import PATIENCE, ApiServer, ControlPlane, Object

RACKS = {1: "a", 2: "a", 3: "a", 4: "b", 5: "c"}
MAPS = "/api/v1/namespaces/default/configmaps"
WRITERS = 4

# Its resource version, which is the store's revision, its name and its data.
Version = tuple[int, str, str]


def version_of(item: Object) -> Version:
    return int(item["metadata"]["resourceVersion"]), item["metadata"]["name"], str(item.get("data"))


def by_name(versions: list[Version]) -> dict[str, Version]:
    return {version[1]: version for version in sorted(versions)}


def listed(server: ApiServer, query: str = "") -> dict[str, Version]:
    return by_name([version_of(item) for item in server.insist("GET", MAPS + query)["items"]])


class Writers:
    """Each creates objects that never change, and changes one of its own again and again."""

    def __init__(self, server: ApiServer) -> None:
        self.server = server
        self.acknowledged: list[Version] = []
        self.stopping = threading.Event()
        self.threads = [threading.Thread(target=self.write, args=[f"w{n}"], daemon=True) for n in range(WRITERS)]
        for thread in self.threads:
            thread.start()

    def write(self, name: str) -> None:
        self.server.create(MAPS, name, {})
        for count in itertools.count():
            data = {"data": {"count": str(count)}}
            created = self.server.call("POST", MAPS, {"metadata": {"name": f"{name}-{count}"}, **data})
            changed = self.server.call("PATCH", f"{MAPS}/{name}", data)
            self.acknowledged.extend([version_of(item) for item in (created, changed) if item])
            if self.stopping.wait(0.02):
                return

    def await_progress(self, writes: int) -> None:
        wanted = len(self.acknowledged) + writes
        assert until(lambda: len(self.acknowledged) >= wanted, PATIENCE), "the API server takes no writes"

    def stop(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            thread.join()


class Watch:
    """It lists once. Whenever its stream ends, it goes on from the last event."""

    def __init__(self, server: ApiServer) -> None:
        first = server.insist("GET", MAPS)
        self.seen = sorted(version_of(item) for item in first["items"])
        self.errors: set[str] = set()
        after = int(first["metadata"]["resourceVersion"])
        threading.Thread(target=self.follow, args=[server, after], daemon=True).start()

    def follow(self, server: ApiServer, after: int) -> None:
        while True:
            for event in server.watch(MAPS, after):
                if event["type"] == "ERROR":
                    self.errors.add(event["object"]["message"])
                    break
                self.seen.append(version_of(event["object"]))
                after = self.seen[-1][0]
            time.sleep(0.2)


def start(*members: int) -> None:
    for n in members:
        c.start(n, flags=[f"--rack={RACKS[n]}"])


def await_readiness() -> None:
    assert until(lambda: all(c.passes(n, "/readyz") for n in c.all), PATIENCE), f"not all are ready: {c.states()}"


def roll_out(replicas: int) -> None:
    pods.update(plane.scale_up(replicas))
    writers.await_progress(50)
    print(f"{replicas} pods are bound, and {len(writers.acknowledged)} writes acknowledged.")


c = Cluster()
start(*c.all)
c.init()
plane = ControlPlane(Path(sys.argv[1]), c.all)
watch, writers = Watch(plane.direct), Writers(plane.api)
pods: set[str] = set()
roll_out(10)

c.cut_power(1, 2, 3)
assert until(lambda: not any(c.passes(n, "/health") for n in c.running), PATIENCE), "two of five claim to be healthy"
start(1, 2, 3)
roll_out(20)

for member in c.all:
    await_readiness()
    c.kill(member, how=signal.SIGTERM)
    c.forget_memos(member)
    roll_out(20 + 2 * member)
    start(member)
await_readiness()
roll_out(40)
writers.stop()

# A write whose call failed may still arrive, so each comparison lists the store afresh.
stored = listed(plane.direct)
has_caught_up = until(lambda: by_name(watch.seen) == listed(plane.direct), PATIENCE)
is_cached = until(lambda: listed(plane.api, "?resourceVersion=0") == listed(plane.direct), PATIENCE)
faults = {
    "lost writes": [it for it in writers.acknowledged if it[1] not in stored or stored[it[1]][0] < it[0]],
    "lost pods": pods - plane.bound_pods(),
    "writes that the watch missed": set(writers.acknowledged) - set(watch.seen),
    "events out of order": [(a, b) for a, b in itertools.pairwise(watch.seen) if a[0] >= b[0]],
    "the watch differs from the store": not has_caught_up,
    "the API server's cache differs from the store": not is_cached,
    "programs that exited": plane.exited(),
}
print(f"The watch met these errors: {watch.errors}")
found = {name: fault for name, fault in faults.items() if fault}
judge(bool(found), f"{len(writers.acknowledged)} writes, {len(watch.seen)} events, {len(pods)} pods; faults: {found}")
