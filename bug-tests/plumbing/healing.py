"""A fleet with spares, in which `caulk fleet heal` replaces a member that has been silent for 5 s."""

import json
from collections.abc import Callable
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .fleet import Fleet, _serve
from .machine import CAULK, DISK, SCRATCH, launch, until
from .power import need


def three_racks(machines_in_each: int) -> dict[str, str]:
    return {f"r{rack}": f"127.0.{rack}.[1-{machines_in_each}]" for rack in (1, 2, 3)}


def rack_of(machine: str) -> str:
    return "r" + machine.split(".")[2]


class Healing(Fleet):
    def __init__(self, racks: dict[str, str], clusters: dict[str, Any]) -> None:
        super().__init__(racks, clusters)
        self.file["heal"] = {"after": "5s"}

    def start_units(self, program: Path = CAULK) -> None:
        """A spare has the unit of a member or a keeper. As under systemd, a unit that runs is left alone."""
        super().start_units(program)
        for name, cluster in self.clusters().items():
            for spare in cluster.get("spares", []):
                kind, flags = ("keepers", ["--keeper"]) if "keeper" in spare else ("members", [])
                if (spare["machine"], name, kind) not in self.units:
                    self.units[spare["machine"], name, kind] = _serve(program, spare["machine"], name, flags)

    def spare(self) -> dict[str, Any]:
        """The spare voter."""
        return next(it for it in self.machines("spares").values() if "keeper" not in it)

    def beside_the_spare(self) -> str:
        """A voter whose place the spare can take without crowding a rack."""
        rack = rack_of(self.spare()["machine"])
        return need([it for it in self.machines() if rack_of(it) == rack], "a voter in the spare's rack")[-1]

    def status(self, record: dict[str, Any]) -> dict[str, Any]:
        """Of a member, keeper or spare of the lock."""
        link = HTTPConnection(record["machine"], record["client_port"], timeout=5)
        try:
            link.request("GET", "/status")
            return json.load(link.getresponse())
        except (OSError, ValueError, HTTPException):
            return {}

    def serving(self, kind: str) -> set[str]:
        """The machines of each "voter", "learner" or "keeper", by the leader's word."""
        records = [*self.machines().values(), self.spare()]
        word = need(until(lambda: [it for it in map(self.status, records) if it.get("takes_writes")]), "a leader")[0]
        found = word.get("keepers", []) if kind == "keeper" else [it for it in word["members"] if it["kind"] == kind]
        return {urlsplit(it["address"]).hostname for it in found}

    def start_healer(self, pause: str = "1s") -> Callable[[], None]:
        """It writes `heal.prom`. Returns a way to stop it."""
        with (DISK / "healer.log").open("a") as log:
            words = ["fleet", "heal", f"--watch={pause}", f"--metrics={SCRATCH}/heal.prom"]
            return launch(CAULK, *words, stdout=log, stderr=log).kill

    def heal_a_voter(self) -> str:
        """Kills one, and returns its machine once the spare has its place. No plan records that."""
        dead, new = self.beside_the_spare(), self.spare()["machine"]
        self.stop(dead, how=9)
        stop_healer = self.start_healer()
        need(until(lambda: self.serving("voter") == {*self.machines(), new} - {dead}, 60), "a heal")
        need(until(lambda: self.status(self.spare()).get("counts") and not self.status(self.spare()).get("change")), "its end")
        stop_healer()
        return dead
