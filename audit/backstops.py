"""Keepers whose disks are declared power-safe, the blackouts that they are meant to survive, and the record of disks that drop syncs."""

import random
import shutil
import subprocess
from collections.abc import Callable
from time import monotonic as now
from time import sleep
from typing import Any

import keepers as ordinary
from clients import ALL
from cluster import CAULK, ENVIRONMENT, LAB, LONG_LOG, WINDOW, Cluster, Node, until
from keepers import counted, keepers
from scenarios import (
    DISKS,
    NETWORK,
    calm,
    deal,
    harm,
    minority,
    reports_loss,
    scenario,
    some,
)

Round = Callable[[Cluster], None]


def found(c: Cluster, racks: str = "aabbc", keeper_racks: str = "cd", **cluster: Any) -> list[Node]:
    nodes = ordinary.found(c, racks, keeper_racks, "--power-safe-disk", **cluster)
    backed(c)
    return nodes


def backstops(c: Cluster) -> list[Node]:
    """As the leader names them."""
    named = {keeper["address"] for keeper in c.leader().status().get("keepers", ()) if keeper["backstop"]}
    return [keeper for keeper in keepers(c) if any(f"{keeper.host}:" in address for address in named)]


def backed(c: Cluster) -> None:
    """Until all are whole, and both keepers are backstops. One that has failed twice in a minute takes 30 s."""
    counted(c)
    c.stage(c.expect("P104", until(lambda: len(backstops(c)) == 2, 40), "two sound keepers are not backstops after 40 s"), "no backstops")


def keeps_every_write(c: Cluster) -> None:
    """The voters have been started after a blackout. They resume, or report a possible loss, from which `recover` keeps every write."""
    back = now()
    until(lambda: c.board.acked > back or reports_loss(c, 0), 30)
    if c.board.acked < back and reports_loss(c, 0):
        gone = [f"--gone={n}" for n in keepers(c) if not n.process]
        c.recover(all_survive=True, flags=("--endpoints", ",".join(n.url for n in c.nodes + keepers(c) if n.process), *gone))
    c.stage(c.due("after a blackout beside a backstop", "P103"), "writes did not resume")


def all_voters_forget(c: Cluster, honest: list[Node], late: float = 0, damaged: int = 0) -> None:
    """Every machine loses power, and only the disks of `honest` keep their last syncs. Those return `late`."""
    running = [n for n in c.nodes + keepers(c) if n.process]
    c.may_be_lost = True
    c.power_off(running, forget=[n for n in running if n not in honest], seconds=random.uniform(0.1, 1.2), tear=random.random() < 0.5)
    harm(c, random.sample(c.nodes, damaged), ("flip", "zero", "misplace"))
    with c.window("P103", c.nodes, serve=False):
        c.start(c.nodes)
        sleep(late)
    c.start(keepers(c))
    keeps_every_write(c)


# The rounds of a storm.

def under_load(c: Cluster) -> None:
    backed(c)
    all_voters_forget(c, keepers(c), late=random.choice([0, 0, 3, 12]), damaged=random.randint(0, minority(c)))


def after_election(c: Cluster) -> None:
    backed(c)
    c.kill([c.leader()])
    c.due("after the leader was killed")
    all_voters_forget(c, keepers(c))


def while_standing_in(c: Cluster) -> None:
    backed(c)
    c.kill(down := some(c, minority(c)))
    c.due(f"with {down} killed")
    sleep(random.choice([0, 1, 4]))
    all_voters_forget(c, keepers(c))


def with_one_left(c: Cluster) -> None:
    """The other has just died."""
    backed(c)
    c.power_off(random.sample(keepers(c), 1))
    sleep(random.choice([0, 1, 3]))
    all_voters_forget(c, keepers(c))


def as_one_returns(c: Cluster) -> None:
    """Both were gone, and the power fails as soon as the leader names one again (L2102)."""
    backed(c)
    c.kill(keepers(c))
    c.stage(c.expect("P104", until(lambda: not backstops(c), 15), "a dead keeper is still named as a backstop"), "it is still named")
    sleep(random.choice([0, 1, 3]))
    c.start(random.sample(keepers(c), 1))
    c.stage(c.expect("P104", until(lambda: backstops(c), 40), "a keeper that has returned is no backstop after 40 s"), "no backstop")
    c.kill([keeper for keeper in keepers(c) if keeper.process and keeper not in backstops(c)])
    all_voters_forget(c, keepers(c))


def staggered(c: Cluster) -> None:
    """All machines lose power in turn, and return in turn. No disk drops anything."""
    backed(c)
    for step in (c.power_off, c.start):
        order = random.sample(machines := c.nodes + keepers(c), len(machines))
        while order:
            step(order[:(count := random.randint(1, 3))])
            order = order[count:]
            sleep(random.choice([0, 0.05, 0.3, 1, 2.5, 4] if step == c.power_off else [0, 0.3, 2]))
    c.due("after a staggered blackout", "P102 P5 P6")
    c.expect("P102", not c.may_be_lost, "a loss was reported after a staggered blackout on honest disks")


def any_three_forget(c: Cluster) -> None:
    """Perhaps while the keepers stand in, and perhaps with keepers among the three, whose declaration is then false."""
    counted(c)
    c.kill(down := random.sample(c.nodes, random.choice([0, 2, 2])))
    sleep(random.choice([0.3, 1, 6]))
    three = random.sample([n for n in c.nodes + keepers(c) if n.process], 3)
    c.power_off(three, forget=three, seconds=random.uniform(0.1, 1.2), tear=True)
    harm(c, [n for n in three if n in c.nodes][:1], ("flip", "zero"))
    c.start(three + down)
    c.due(f"after {three} lost power and forgot, with {down} killed", "P105 P5 P6")


BLACKOUTS = [under_load, after_election, while_standing_in, with_one_left, as_one_returns]
# The manual forbids an image of a power-safe keeper.
FAILING_KEEPERS = [play for play in ordinary.ROUNDS if "roll_back" not in play.__name__]


@scenario(blackouts={"rounds": BLACKOUTS, "vanishing": "P1 P103"},
          three={"rounds": BLACKOUTS, "vanishing": "P1 P103", "racks": "abc", "keeper_racks": "de", "large": 0.05},
          staggered={"rounds": [staggered], "vanishing": "P1 P102"}, falsely={"rounds": [any_three_forget], "vanishing": "P1 P105"},
          failing={"rounds": FAILING_KEEPERS}, outages={"rounds": NETWORK + DISKS})
def storm_backstops(c: Cluster, rounds: list[Round], vanishing: str = "P1", large: float = 0, **cluster: Any) -> None:
    found(c, **cluster)
    c.vanishing, c.board.large = vanishing, large
    deal(c, rounds, each=True)


def quiet_writes_are_dropped(c: Cluster, honest: list[Node], megabytes: int = 0) -> None:
    """K1: a quiet cluster takes so much and a few recorded writes, all lose power, and every voter's disk is as if those had never been sent."""
    c.quiet()
    sleep(8)  # the leases end
    moment, images = c.images(c.nodes)
    ask, leader = {"key": "/flood/large", "value": "x" * 500_000}, c.leader().number
    bulk = c.together([c.client.call("admin", "kv/put", ask, leader) for _ in range(2 * megabytes)])
    writes = [c.do(c.client.write((f"/a/once/{c.client.fresh()}",))) for _ in range(3)]
    in_time = c.kill(c.nodes + honest) < moment + WINDOW
    c.power_off(c.nodes + honest)
    c.stage(all(write.wrote for write in writes) and not any(op.error for op, _ in bulk), "a write was refused")
    c.stage(in_time, "the machine was too busy to forget less than 2 s")
    for node in c.nodes:
        node.put_back(images[node])


@scenario()
def quiet_blackout_with_backstops(c: Cluster) -> None:
    found(c, flags=LONG_LOG)
    c.vanishing, c.may_be_lost = "P1 P103", True
    for late in (0, 15):
        quiet_writes_are_dropped(c, keepers(c))
        with c.window("P103", c.nodes, serve=False):
            c.start(c.nodes)
            c.board.hold = False
            sleep(late)
        c.start(keepers(c))
        keeps_every_write(c)
        c.do(c.client.read(ALL, "final"))
        backed(c)


@scenario()
def backstops_fetched_slowly(c: Cluster) -> None:
    """L2261: the voters drop more than they would wait for. They elect a leader long before they have fetched it from the keepers."""
    def early() -> int:
        return sum("votes before it has fetched" in n.output.read_text() for n in c.nodes)

    c.board.flood = 300
    found(c, flags=LONG_LOG)
    c.vanishing = "P1 P103"
    quiet_writes_are_dropped(c, keepers(c), megabytes=14)
    for node in c.nodes:
        node.flags = "--recovery-budget 700kB"
    c.start(c.nodes + keepers(c))
    c.board.hold = False
    until(lambda: early() >= 3, 90)
    c.stage(early(), "no member voted before it had fetched everything")
    c.measured.append(f"{early()} voted before they had fetched everything")
    sleep(20)  # long enough for their acknowledgements to age
    c.kill(c.nodes)
    for node in c.nodes:
        node.flags = ""
    c.start(c.nodes)
    c.due("once the voters may fetch at full speed", "P103 P5")


@scenario()
def backstops_on_slow_disks(c: Cluster) -> None:
    """Only the keepers have the last writes, and each call to their disks takes 400 ms. That is no loss."""
    c.stage(LAB, "CAULK_LAB_BIN is not set")
    found(c, flags=LONG_LOG, lab=True)
    c.vanishing, c.may_be_lost = "P1 P103", True
    quiet_writes_are_dropped(c, keepers(c), megabytes=14)
    c.start(keepers(c))
    c.stage(until(lambda: all(keeper.status() for keeper in keepers(c)), 20), "the keepers did not start")
    sleep(1)
    for keeper in keepers(c):
        keeper.steer(delay_ms=400)
    c.start(c.nodes)
    c.board.hold, back = False, now()
    until(lambda: c.board.acked > back or reports_loss(c, 0), 60)
    if not c.expect("P6", c.board.acked > back or not reports_loss(c, 0), f"a loss is reported, and there is none. {c.details()[:200]}"):
        ended = c.writes_resume(30)
        c.measured.append(f"the report ended by itself after {ended:.1f} s" if ended else "the report still stood after 30 s")
    for keeper in keepers(c):
        keeper.steer()
    c.due("once the keepers' disks are quick", "P103 P30")


@scenario()
def backstops_stand_in(c: Cluster) -> None:
    """Two voters fall silent, with the leader and without. Then one backstop dies, and then the last."""
    def pause(promise: str, what: str, through: Node, worded: float) -> None:
        write = c.do(c.client.write(("/a/probe/0",), node=through.number))
        c.timed(promise, f"{what}, writes stop for", write.end - write.start if write.wrote else 30, worded)

    found(c, "abcde", "fg")
    for with_leader in (False, True):
        two = [leader := c.leader(), *random.sample(c.others([leader]), 2)][not with_leader:][:2]
        c.cut(two, (rest := c.others(two)) + keepers(c))
        pause("P101", f"when two fall silent{', one of them the leader' * with_leader}", rest[0], 1)
        sleep(2 * WINDOW)
        c.heal()
        backed(c)
    with c.window("P104", c.nodes, serve=True):
        for keeper, what, worded in zip(keepers(c), ("when one backstop dies", "when the last dies"), (1, 3.5)):
            c.kill([keeper])
            pause("P104", what, c.nodes[0], worded)
            sleep(2 * WINDOW)
    c.expect("P104", "backstop" in c.caulk("status").stdout, "caulk status does not warn that no backstop is left")
    c.start(keepers(c))
    backed(c)


def neighbour(c: Cluster, node: Node) -> subprocess.Popen[bytes]:
    """Starts a cluster of one on the same machine and disk."""
    urls = f"--listen-client-urls http://{node.host}:3379 --listen-peer-urls http://{node.host}:3380 --allow-plain-text"
    command = f"{node.inside} {CAULK} serve --name other --data-dir {node.data}.other --run-dir {node.memory} {urls}"
    with open(c.root / "neighbours.log", "ab") as output:
        return subprocess.Popen([*command.split(), "--initial-cluster", f"other=http://{node.host}:3380"], stdout=output, stderr=output,
                                env=ENVIRONMENT | {"CACHE_DIRECTORY": str(node.cache)})


@scenario()
def neighbours_record(c: Cluster) -> None:
    """Other clusters put the five disks on record, and one member is then wiped. A quiet blackout, which would leave no sign, must be reported."""
    def on_record() -> bool:
        return all(n.status().get("drops_syncs") for n in nodes)

    nodes, c.vanishing, c.clears_records = c.found(flags=LONG_LOG), "P2 P109", False
    others = [neighbour(c, node) for node in nodes]
    for node, other in zip(nodes, others):
        c.stage(until(lambda n=node: not c.caulk("init", "--endpoints", f"http://{n.host}:3379").returncode, 20), "no neighbour")
        other.terminate()
        other.wait()
        (c.root / f"{node}.other" / "drops-syncs").touch()
    others = [neighbour(c, node) for node in nodes]
    c.stage(c.expect("P109", until(on_record, 15), "a neighbour's record has not reached the members after 15 s"), "no record")
    for other in others:
        other.kill()
        other.wait()
    c.power_off(nodes[:1])
    shutil.rmtree(nodes[0].data)
    c.start(nodes[:1])
    calm(c, "P34")
    c.expect("P109", on_record(), "the record did not outlast a wipe")
    sleep(2 * WINDOW)
    c.may_be_lost = True
    quiet_writes_are_dropped(c, [])
    with c.window("P2 P109", nodes, serve=False):
        c.start(nodes)
        c.board.hold = False
        c.stage(c.expect("P2 P109", reports_loss(c), f"writes are gone, and no loss is reported. {c.details()}"), "no loss")
    c.recover(all_survive=False)
