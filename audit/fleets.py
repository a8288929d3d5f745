"""One cluster that `caulk fleet` has planned, heals and restores. Its members take their flags from the lock."""

import json
import random
import re
import subprocess
from time import monotonic as now
from time import sleep

from clients import ALL
from cluster import CAULK, ENVIRONMENT, WINDOW, Cluster, Node, until
from scenarios import calm, scenario

SETTINGS = "settings: {retain-bytes: 48MiB, segment-bytes: 2MiB, scrub-interval: 5s, allow-plain-text: true}"


def describe(c: Cluster, racks: str, voters: int, more: str) -> None:
    """`racks` has a letter for each machine, or a space if the fleet lacks it."""
    hosts = {rack: ", ".join(n.host for n, its in zip(c.machines, racks) if its == rack) for rack in sorted({*racks} - {" "})}
    (c.root / "fleet.yaml").write_text(f"racks: {json.dumps(hosts)}\nmachine: {{disk: 400GB, memory: 64GB, ports: 2379-2399}}\n"
                                       f"{SETTINGS}\n{more}\nclusters:\n  one: {{voters: {voters}, keepers: 0}}\n")


def fleet(c: Cluster, *words: str) -> subprocess.CompletedProcess[str]:
    done: subprocess.CompletedProcess[str] = c.caulk("fleet", *words, "--lock", c.root / "fleet.lock")
    return done


def service(c: Cluster, *words: str) -> subprocess.Popen[bytes]:
    with open(c.root / "fleet.log", "ab") as output:
        return subprocess.Popen([str(CAULK), "fleet", *words], cwd=c.root, env=ENVIRONMENT, stdout=output, stderr=output)


def run_the_lock(c: Cluster, *apply: str) -> list[Node]:
    """Starts the members and the spares, and applies the lock. Returns the spares."""
    planned = json.loads((c.root / "fleet.lock").read_text())["clusters"]["one"]
    c.nodes, spares = ([n for n in c.machines if n.host in [it["machine"] for it in planned.get(kind, ())]] for kind in ("members", "spares"))
    c.fleet, c.flags, c.lab = c.root / "fleet.lock", [], False
    for node in c.machines:
        c.board.targets[node.number] = node in c.nodes + spares
    c.start(c.nodes + spares)
    c.stage(until(lambda: all(n.status() for n in c.nodes + spares), 30), "the nodes did not start")
    c.stage(fleet(c, "apply", "--wait", "60s", *apply).returncode == 0, "fleet apply failed")
    return spares


def found(c: Cluster, racks: str, voters: int, more: str) -> list[Node]:
    describe(c, racks, voters, more)
    c.stage(fleet(c, "plan", "--write", "--file", str(c.root / "fleet.yaml")).returncode == 0, "fleet plan failed")
    spares = run_the_lock(c, "--found")
    c.board.hold = False
    c.stage(c.writes_resume(30), "no write was taken")
    calm(c)
    return spares


def members(c: Cluster) -> list[Node]:
    """As a leader has them, learners included."""
    lists = [s["members"] for n in c.machines if n.process and (s := n.status()).get("role") == "leader"]
    return [n for n in c.machines if any(m["address"].endswith(f"{n.host}:2380") for m in (lists or [[]])[0])]


@scenario(calm={"fault": ""}, outage={"fault": "outage"}, old_returns={"fault": "returns"})
def fleet_heal(c: Cluster, fault: str) -> None:
    """A voter's machine dies, and two healers give its place to the spare. Meanwhile they are killed and three lose power, or the old voter returns."""
    spare, = found(c, racks := "aaabbbcc", 5, "heal: {after: 5s}")
    c.vanishing = "P1 P113"
    healers = [service(c, "heal", "--watch", "500ms") for _ in range(2)]
    dead = random.choice([n for n in c.nodes if [racks[m.number] for m in c.nodes].count(racks[n.number]) == 2])  # its rack must not seem dark
    c.power_off([dead])
    died = now()
    c.stage(c.expect("P113", until(lambda: spare in members(c), 60), "the spare has not joined after 60 s"), "no heal")
    c.expect("P113", now() - died > 4, "the spare joined before the voter had been silent for `after`")
    four, c.nodes = c.others([dead]), [*c.nodes, spare]
    if fault == "returns":
        c.start([dead])
    elif fault == "outage":
        sleep(random.uniform(0, 1.5))
        healers[0].kill()
        c.power_off(dark := [spare, *random.sample(four, 2)], forget=dark, seconds=random.uniform(0.1, 1.2), tear=True)
        c.start(dark)
        c.due("after an outage in the middle of a heal", "P113 P5")

    def has_ended() -> bool:
        five = members(c)
        return len(five) == 5 and (dead not in five or bool(dead.process)) and all(n.ready() for n in five)
    c.stage(c.expect("P113", until(has_ended, 90), f"the heal has not ended after 90 s. {c.details()}"), "no heal")
    c.expect("P113", fleet(c, "heal", "--wait", "30s").returncode == 0, "fleet heal does not say that it is done")
    c.nodes = members(c)
    c.measured.append(f"the {'spare' if spare in c.nodes else 'old voter'} has the place after {now() - died:.0f} s")
    c.expect("P113", {*four} < {*c.nodes} and len(c.nodes) == 5, f"the members are now {c.nodes}")
    c.start([dead] * (not dead.process))
    with c.window("P25 P113", [n for n in (dead, spare) if n not in c.nodes], serve=False):
        calm(c)
        c.power_off(dark := random.sample(c.nodes, 3), forget=dark, tear=True)
        c.start(dark)
        c.due("after an outage that follows a heal", "P113 P5")
    for healer in healers:
        healer.kill()


@scenario()
def fleet_restore(c: Cluster) -> None:
    """A site is lost under load, and its cluster is restored on other machines. Then the old site runs again, out of the clients' reach."""
    backups = f"backups: {{to: {c.root}/backups, full: 1h, changes: 1s, keep: 7d}}"
    (c.root / "backups").mkdir()
    found(c, "abc", 3, backups)
    c.vanishing, old, file = "P114", c.nodes, ("--file", str(c.root / "fleet.yaml"))
    follower = service(c, "backup")
    sleep(6)
    c.kill(leader := [c.leader()])
    c.start(leader)
    sleep(6)
    c.expect("P114", fleet(c, "restore", "--accept-loss", *file).returncode, "fleet restore replaces a cluster that runs")
    saved = c.board.rev
    sleep(5)
    c.power_off(old)
    follower.kill()
    c.quiet()
    describe(c, "   abc", 3, backups)
    old_lock, lock = c.root / "old.lock", c.root / "fleet.lock"
    old_lock.write_text(lock.read_text())
    plan, began = fleet(c, "restore", *file), now()
    c.expect("P114", plan.returncode == 3 and lock.read_text() == old_lock.read_text(), "a dry run changes the lock, or does not exit 3")
    c.stage(c.expect("P114", fleet(c, "restore", "--accept-loss", *file).returncode == 0, "fleet restore fails"), "no restore")
    run_the_lock(c)
    kept = until(lambda: (op := c.do(c.client.read(ALL, "final"))).views and op, 30)
    c.stage(c.expect("P114", kept, "the restored cluster does not serve"), "no restore")
    printed = re.search(r"revision (\d+)", plan.stdout)
    newest = max(kv.mod for kv in kept.views[0][2])
    c.expect("P114", printed and saved <= newest <= int(printed[1]),
             f"it has revision {newest}, though {saved} was 5 s old, and the dry run said: {plan.stdout[:300]}")
    c.recoveries.append((began, kept, "Maybe lost: the writes after the printed moment", False, "P114"))
    c.board.hold, c.fleet = False, old_lock
    c.due("after a restore", "P114")
    with c.window("P114", c.nodes, serve=True):
        c.start(old)
        sleep(4 * WINDOW)
    c.kill(old)
    c.fleet = lock
