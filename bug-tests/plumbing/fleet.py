"""A fleet. Each machine is a loopback address with a /var/lib of its own. The stories are about the cluster `billing`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any, Self

from .cluster import b64
from .machine import CAULK, DISK, SCRATCH, caulk, launch, until
from .power import need

SIX_MACHINES = {f"r{rack}": f"127.0.{rack}.[1-2]" for rack in (1, 2, 3)}
FIVE_RACKS = {f"r{rack}": f"127.0.{rack}.1" for rack in range(1, 6)}


class Fleet:
    def __init__(self, racks: dict[str, str], clusters: dict[str, Any]) -> None:
        os.chdir(SCRATCH)
        self.settings = {"segment-bytes": "1MB", "retain-bytes": "16MB"}
        self.file: dict[str, Any] = {"racks": racks, "settings": self.settings, "clusters": clusters}
        self.units: dict[tuple[str, str, str], subprocess.Popen[str]] = {}

    def plan(self, flag: str = "--write", retire: dict[str, str] | None = None) -> str:
        (SCRATCH / "fleet.yaml").write_text(json.dumps({**self.file, "retire": retire or {}}))
        succeeded, said = caulk("fleet", "plan", flag)
        need(succeeded, "a plan")
        return said

    def clusters(self) -> dict[str, Any]:
        return json.loads((SCRATCH / "fleet.lock").read_text())["clusters"]

    def machines(self, kind: str = "members", cluster: str = "billing") -> dict[str, Any]:
        return {it["machine"]: it for it in self.clusters()[cluster].get(kind, [])}

    def start_units(self, program: Path = CAULK) -> None:
        """Those of the lock that have not been started yet."""
        for cluster in self.clusters():
            for kind, flags in ("members", []), ("keepers", ["--keeper"]):
                for machine in self.machines(kind, cluster):
                    if (machine, cluster, kind) not in self.units:
                        self.units[machine, cluster, kind] = _serve(program, machine, cluster, flags)

    def found(self) -> Self:
        """A founding must see the folder of backups. That goes again, or `status` would miss a backup in it."""
        folder = Path(self.file.get("backups", {}).get("to", SCRATCH / "no-backups"))
        folder.mkdir()
        self.plan()
        self.start_units()
        need(until(lambda: caulk("fleet", "apply", "--found")[0]), "a founded fleet")
        folder.rmdir()
        need(caulk("fleet", "status", "--wait=30s")[0], "a healthy fleet")
        return self

    @contextlib.contextmanager
    def founded_with_a_hung_disk(self, machine: str) -> Iterator[None]:
        (SCRATCH / machine).mkdir()
        subprocess.run(["mkfs.ext4", "-q", "disk.img", "256M"], check=True)
        subprocess.run(["mount", "-o", "loop", "disk.img", machine], check=True)
        need(self.found().leader() != machine, "another leader")
        subprocess.run(["fsfreeze", "--freeze", machine], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", machine], check=True)

    def stop(self, *machines: str, how: int = signal.SIGTERM) -> None:
        processes = [process for unit, process in self.units.items() if unit[0] in machines]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def take_disks_away(self, *machines: str) -> None:
        """Cuts their power first."""
        self.stop(*machines, how=signal.SIGKILL)
        for machine in machines:
            shutil.rmtree(SCRATCH / f"run-{machine}")
            (SCRATCH / machine).rename(SCRATCH / f"away-{machine}")

    def boot(self, *machines: str) -> None:
        self.units = {unit: process for unit, process in self.units.items() if unit[0] not in machines}
        self.start_units()

    def call(self, machine: str, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        link = HTTPConnection(machine, self.machines()[machine]["client_port"], timeout=8)
        try:
            link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
            return json.load(link.getresponse())
        except (OSError, ValueError, HTTPException) as error:
            return {"error": repr(error)}

    def put(self, machine: str, key: str, value: str = "v") -> bool:
        return "header" in self.call(machine, "/v3/kv/put", {"key": b64(key), "value": b64(value)})

    def takes_writes(self) -> bool:
        return until(lambda: any(self.put(machine, "probe") for machine in self.machines()), 12)

    def leader(self) -> str:
        leaders = until(lambda: [it for it in self.machines() if self.call(it, "/status").get("role") == "leader"])
        return need(leaders, "a leader")[0]

    def move_half_way(self, stays: str, new: str) -> None:
        """What an `apply` leaves that is killed after its promotion: one more voter."""
        voters = len(self.call(stays, "/status").get("members", [])) + 1
        self.call(stays, "/v3/cluster/member/add", {"peerURLs": [f"http://{new}:{self.machines()[new]['peer_port']}"]})

        def knows(machine: str) -> bool:
            status = self.call(machine, "/status")
            return status.get("counts", False) and [it["kind"] for it in status["members"]] == ["voter"] * voters

        need(until(lambda: all(map(knows, self.machines()))), "a promotion")

    def recover(self) -> str:
        """Returns what the review said, if it found too few members. Any other failure is a missed step."""
        for _ in range(3):
            time.sleep(8)
            said = caulk("fleet", "recover", "--out=plan.json")[1]
            if "1 cluster can be recovered" in said:
                caulk("fleet", "recover", "--plan=plan.json", "--accept-loss", "--only=cluster=billing")
                need(self.takes_writes(), "a write after the recovery")
                return ""
        need("members must answer" in said, f"a count of the members: {said}")
        return said

    def hold(self, machine: str) -> bool:
        return caulk("fleet", "hold", machine, "--for=30m", "--wait=10s")[0]


def _serve(program: Path, machine: str, cluster: str, flags: list[str]) -> "subprocess.Popen[str]":
    (SCRATCH / machine).mkdir(exist_ok=True)
    (SCRATCH / f"run-{machine}").mkdir(0o700, exist_ok=True)
    return launch(
        *["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /var/lib && exec "$@"', SCRATCH / machine],
        *[program, "serve", *flags, "--fleet=fleet.lock", f"--cluster={cluster}", f"--machine={machine}"],
        f"--run-dir={SCRATCH}/run-{machine}",
        stderr=(DISK / f"{cluster}-{machine}.log").open("a"),
        group=_group(machine) if _has_groups() else None,
    )


def _has_groups() -> bool:
    """An ordinary user's namespace has only one."""
    with open("/proc/self/gid_map") as ranges:
        return int(ranges.read().split()[2]) > 60_000


def _group(machine: str) -> int:
    """All connections come from one address, so a rack's are known by the group of its processes."""
    return 7000 + int(machine.split(".")[2])


class Links:
    """The links between machines in different racks. Make it before they start."""

    def __init__(self) -> None:
        need(_has_groups(), "root")
        self._nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
        for group in map(_group, FIVE_RACKS.values()):
            self._nft(f"add rule ip cut out ct state new meta skgid {group} ct mark set {group}")

    def cut(self, one: str, other: str) -> None:
        for here, there in (one, other), (other, one):
            self._nft(f"add rule ip cut out ct mark {_group(here)} ct original ip daddr {there} drop")

    def _nft(self, rules: str) -> None:
        need(launch(shutil.which("nft") or "/usr/sbin/nft", rules).wait() == 0, "a kernel that tracks connections")
