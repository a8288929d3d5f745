"""Members that return from a long absence. They acknowledge new writes before they have the old ones, and the next fault comes meanwhile."""

import random
from collections.abc import Callable
from time import monotonic as now
from time import sleep
from typing import Any

import backstops
from cluster import BLOCK, LAB, LONG_LOG, WINDOW, Cluster, Node, patch, until
from keepers import keepers
from scenarios import calm, deal, harm, reports_loss, scenario

# The clients' bytes count against the budget. What they leave of it makes a repair last some seconds.
SLOW_REPAIR = " --segment-bytes 4MiB --recovery-budget 16MB"


def miss(c: Cluster, megabytes: int) -> None:
    """Fills the log. A bare majority takes a window for each write, so the writes go side by side."""
    noise = random.randbytes(500_000).decode("latin-1")
    taken = 0
    while taken < 2 * megabytes:
        leader = c.leader().number
        taken += sum(not op.error for op, _ in c.together(
            [c.client.call("admin", "kv/put", {"key": "/flood/large", "value": noise}, leader) for _ in range(20)]))
    c.note(f"{megabytes} MB were written")


def away(c: Cluster) -> list[Node]:
    """Two lose power, forget, and miss 40 MB."""
    calm(c)
    c.power_off(two := random.sample(c.nodes, 2), forget=two, seconds=random.uniform(0.1, 1.2), tear=True)
    c.due(f"with {two} dark")
    miss(c, 40)
    return two


def acknowledges(node: Node) -> bool:
    """It is proven, and still lacks what it missed."""
    return bool((status := node.status()).get("proven") and status["lacking_bytes"])


def in_mid_catch_up(fault: Callable[[Cluster, list[Node], list[Node]], None]) -> Callable[[Cluster], None]:
    def play(c: Cluster) -> None:
        c.start(two := away(c))
        until(lambda: all(map(acknowledges, two)) or all(n.ready() for n in two), 10)
        sleep(random.choice([0, 0.3, 1, 2.5]))
        c.measured.append(f"{fault.__name__}: {sum(map(acknowledges, two))} of 2 were acknowledging before their repair")
        fault(c, two, c.others(two))
        c.due(f"after {fault.__name__} in mid-catch-up", "P107 P5 P6")
    play.__name__ = fault.__name__
    return play


def leader_dies(c: Cluster, _: list[Node], three: list[Node]) -> None:
    random.choice([c.kill, c.power_off])(dead := [c.leader()])
    c.due("with the leader dead in mid-catch-up", "P107 P5")
    c.start(dead)


def the_three_forget(c: Cluster, _: list[Node], three: list[Node]) -> None:
    """The last writes are left only on the two that lack the older ones."""
    c.power_off(three, forget=three, seconds=random.uniform(0.1, 1.2), tear=True)
    c.start(three[:1])
    sleep(random.choice([0, 3]))
    c.start(three[1:])


def the_two_forget_again(c: Cluster, two: list[Node], three: list[Node]) -> None:
    """With the leader."""
    c.power_off(dark := list({*two, c.leader()}), forget=dark, seconds=random.uniform(0.1, 1.2), tear=True)
    harm(c, two)
    c.start(dark)


def two_and_one_forget(c: Cluster, two: list[Node], three: list[Node]) -> None:
    c.power_off(dark := two[:1] + three[:2], forget=dark, seconds=random.uniform(0.1, 1.2), tear=True)
    c.start(dark)


def two_are_cut_off(c: Cluster, two: list[Node], three: list[Node]) -> None:
    """The leader is left with the two. The others return after it has lost power and forgotten."""
    leader = c.leader()
    c.cut(side := list({leader, *two}), c.others(side))
    sleep(random.choice([0.3, 1.5, 4]))
    c.power_off(side, forget=side, seconds=random.uniform(0.1, 1.2), tear=True)
    c.heal()
    c.start(side)


def all_crash(c: Cluster, _: list[Node], three: list[Node]) -> None:
    random.choice([c.kill, c.power_off])(c.nodes)
    c.start(c.nodes)


def all_forget(c: Cluster, _: list[Node], three: list[Node]) -> None:
    backstops.all_voters_forget(c, keepers(c))


SECOND_FAULTS = [*map(in_mid_catch_up, (leader_dies, the_three_forget, the_two_forget_again, two_and_one_forget, two_are_cut_off, all_crash))]


@scenario(behind={"flags": "--retain-bytes 160MiB"}, trimmed={"flags": "--retain-bytes 24MiB --compression lz4", "racks": "aabbc"},
          backstops={"flags": "--retain-bytes 48MiB", "backed": True})
def storm_catch_up(c: Cluster, flags: str, backed: bool = False, **cluster: Any) -> None:
    (backstops.found if backed else Cluster.found)(c, flags=flags + SLOW_REPAIR, **cluster)
    c.vanishing, c.board.flood = "P1 P107", 300
    deal(c, SECOND_FAULTS + [in_mid_catch_up(all_forget)] * backed, each=True)


@scenario(dark={"retained": "1GiB"}, past_the_log={"retained": "24MiB"})
def long_absence(c: Cluster, retained: str) -> None:
    """Two are dark for 40 s. Writes must be quick soon after their return, and they must end up whole."""
    c.found(flags=f"--retain-bytes {retained}{SLOW_REPAIR}")
    c.board.flood, dark = 300, now()
    two = away(c)
    miss(c, 40)
    sleep(max(0, dark + 40 - now()))
    c.start(two)
    back, leader = now(), c.leader()
    until(lambda: (op := c.do(c.client.write(("/a/probe/0",), node=leader.number))).wrote and op.end - op.start < WINDOW / 2, 30)
    c.timed("P106", "after the return, writes are slow for", now() - back, worded=5)
    c.measured.append(f"the two then lacked {[n.status().get('lacking_bytes', 0) >> 20 for n in two]} MiB")
    c.whole("P106 P6", 90)


@scenario(on_two={"copies": 1}, everywhere={"copies": 0})
def ruined_while_away(c: Cluster, copies: int) -> None:
    """A record that two members missed is ruined on the others, or on all but one. Nobody has read it when the two return."""
    c.found(flags=LONG_LOG + SLOW_REPAIR)
    c.board.flood, c.may_be_lost, c.vanishing = 300, not copies, "P1 P107" if copies else "P2 P107"
    two = away(c)
    record = c.do(c.client.append(node=c.leader().number))
    miss(c, 40)
    for node in c.others(two)[copies:]:
        node.ruin(record.id)
    c.start(two)
    if copies:
        c.stage(c.whole("P6 P107"), "the two did not repair themselves")
        c.expect("P1 P107", all(n.find(record.id) for n in two), "the two are in service without the record")
        c.do(c.client.verify(record.receipt))
        c.kill(c.nodes)
        c.flags += ["--verify-on-start", "full"]  # for the other ruined copies, which nobody may have read
        c.start(c.nodes)
    else:
        c.stage(c.expect("P2 P107", reports_loss(c, 60), f"every copy is gone, and no loss is reported. {c.details()}"), "no loss")
        sleep(WINDOW)
        with c.window("P2", c.nodes, serve=False):
            sleep(3)
        c.recover(all_survive=False)


@scenario()
def outage_beside_a_slow_voter(c: Cluster) -> None:
    """H2060: one is down, and another is slow. That one and two more lose power and forget. The four that run must take writes."""
    c.stage(LAB, "CAULK_LAB_BIN is not set")
    c.found(lab=True)
    c.board.flood = 300
    for _ in range(3):
        calm(c)
        slow, down, witness, other = random.sample(c.others([leader := c.leader()]), 4)
        slow.steer(delay_ms=400)
        c.power_off([down])
        sleep(15)
        c.note(f"{witness} has the rosters {witness.status().get('rosters')}")
        c.power_off(rack := [leader, other, slow], forget=[leader, other])
        slow.steer()
        c.start(rack)
        c.due(f"with only {down} absent", "P108 P5")
        c.start([down])


def loses_its_tail(c: Cluster, node: Node, id: str) -> bool:
    """L2061: all its metadata goes, and the segment with this record. A bit flips in the blank segment after that."""
    segments = node.files("log-")
    if not (held := [path for path, _ in node.find(id) if path in segments]) or held[-1] == segments[-1]:
        return False
    following = segments[segments.index(held[-1]) + 1]
    patch(following, BLOCK + 100, bytes([following.read_bytes()[BLOCK + 100] ^ 1]))
    for path in [held[-1], *node.files("meta-")]:
        path.unlink()
    c.note(f"{node} loses its metadata and {held[-1].name}, and a bit flips in {following.name}")
    return True


@scenario(on_one={"hit": 1}, on_all={"hit": 4})
def flip_beyond_a_lost_segment(c: Cluster, hit: int) -> None:
    """On one member, that must put no disk on record. On all four that hold the last record, its loss must be reported."""
    nodes, c.vanishing, c.may_be_lost = c.found(flags=LONG_LOG), "P2 P108", hit > 1
    c.quiet()
    sleep(8)  # the leases end
    c.power_off([absent := c.others([c.leader()])[0]])
    record = c.do(c.client.append(node=c.leader().number))
    sleep(0.5)
    c.power_off(holders := c.others([absent])[:hit])
    c.stage(all(loses_its_tail(c, node, record.id) for node in holders), "no blank segment follows the log")
    c.start([absent, *holders])
    c.board.hold = False
    if hit > 1:
        with c.window("P2 P108", nodes, serve=False):
            c.stage(c.expect("P2 P108", reports_loss(c), f"every copy is gone, and no loss is reported. {c.details()}"), "no loss")
        c.recover(all_survive=False)
    calm(c)
    c.expect("P108", not any(n.status()["drops_syncs"] for n in nodes), "a disk that dropped no sync is on record")
