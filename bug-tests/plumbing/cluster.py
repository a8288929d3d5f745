"""Nodes as processes, and a well-behaved client of their JSON gateway. Nodes are numbered from 1."""

import base64
import http.client
import json
import os
import shutil
import signal
import time
from pathlib import Path
from typing import TypeVar

from .machine import CAULK, DISK, SCRATCH, caulk, launch, overwrite, until

C = TypeVar("C", bound="Cluster")


def b64(data):
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def client_port(n):
    return 12000 + n


def client_url(n):
    return f"http://127.0.0.1:{client_port(n)}"


def peer_url(n):
    return f"http://127.0.0.1:{13000 + n}"


def endpoints(*nodes):
    return "--endpoints=" + ",".join(map(client_url, nodes))


def initial_cluster(*nodes):
    return "--initial-cluster=" + ",".join(f"n{n}={peer_url(n)}" for n in nodes)


class Cluster:
    def __init__(self, size=5, flags="", home=SCRATCH):
        self.all = list(range(1, size + 1))
        self.flags = flags.split()
        self.home = home
        self.running = {}

    def resuming(self: C) -> C:
        """A blackout is then reported only for something that a disk shows."""
        self.flags.append("--after-blackout=resume")
        return self

    # The files

    def dir(self, n):
        return self.home / f"n{n}"

    def run_dir(self, n):
        return self.home / f"run{n}"

    def log(self, n):
        return DISK / f"n{n}.log"

    def segments(self, n):
        return sorted(self.dir(n).glob("log-*"))

    def segment_with(self, n, marker):
        return next(path for path in self.segments(n) if marker in path.read_bytes())

    def ruin(self, n, marker):
        """Changes a byte of the entry that holds `marker`."""
        segment = self.segment_with(n, marker)
        overwrite(segment, segment.read_bytes().index(marker), b"#")

    def fill_disk(self, n: int, but: int) -> None:
        """Leaves at most so many bytes free. It goes by steps, since the node may be taking room too."""
        with (self.dir(n) / "something-else").open("ab", buffering=0) as file:
            while (excess := shutil.disk_usage(self.dir(n)).free - but) > 0:
                file.write(bytes(min(excess, 1 << 16)))

    def wipe(self, *nodes):
        for n in nodes:
            shutil.rmtree(self.dir(n))

    # The processes

    def start(self, *nodes, flags=(), program=(CAULK, "serve"), env=None):
        """`flags` take the place of the usual ones of the same names."""
        for n in nodes:
            usual = [
                f"--name=n{n}",
                f"--data-dir={self.dir(n)}",
                f"--run-dir={self.run_dir(n)}",
                f"--listen-client-urls={client_url(n)}",
                f"--listen-peer-urls={peer_url(n)}",
                initial_cluster(*self.all),
            ]
            by_name = {flag.split("=")[0]: flag for flag in [*usual, *self.flags, *flags]}
            self.running[n] = launch(*program, *by_name.values(), stderr=self.log(n).open("a"), env=env)

    def found(self):
        self.start(*self.all)
        return self.init()

    def init(self):
        assert until(lambda: all(self.state(n) for n in self.all)), "the nodes did not start"
        assert caulk("init", endpoints(*self.all))[0]
        # A member is `serving` even before it has heard of the leader.
        assert until(lambda: self.is_healthy() and self.all_count()), self.states()
        return self

    def restore(self, n, backup, *flags):
        """Returns whether `caulk restore` made the directory."""
        where = [f"--name=n{n}", f"--data-dir={self.dir(n)}", f"--run-dir={self.run_dir(n)}"]
        members = [initial_cluster(*self.all), f"--initial-advertise-peer-urls={peer_url(n)}"]
        return caulk("restore", backup, *where, *members, *flags)[0]

    def back_up(self, *flags):
        """Returns the newest backup."""
        folder = SCRATCH / "backups"
        assert caulk("backup", "take", f"--dir={folder}", endpoints(*self.all), *flags)[0]
        return max(folder.iterdir(), key=lambda path: path.stat().st_mtime)

    def send_signal(self, number, *nodes):
        for n in nodes:
            self.running[n].send_signal(number)
        if number == signal.SIGSTOP:
            # Its other threads run on until one has had a core to take the signal.
            for n in nodes:
                os.waitid(os.P_PID, self.running[n].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self, *nodes, how=signal.SIGKILL):
        self.send_signal(how, *nodes)
        for n in nodes:
            self.running.pop(n).wait()

    def forget_memos(self, *nodes):
        """What a reboot does to the run directory."""
        for n in nodes:
            shutil.rmtree(self.run_dir(n))

    def cut_power(self, *nodes):
        self.kill(*nodes)
        self.forget_memos(*nodes)

    def memory_mb(self, n, peak=False):
        status = Path(f"/proc/{self.running[n].pid}/status").read_text()
        return int(status.split("VmHWM:" if peak else "VmRSS:")[1].split()[0]) // 1000

    def forget_peak(self, n):
        """Returns the memory that it has now."""
        Path(f"/proc/{self.running[n].pid}/clear_refs").write_text("5")
        return self.memory_mb(n)

    # The client

    def send(self, n, path, body=None, token=None, timeout=15, agent=None):
        """Returns the response unread, for a stream."""
        link = http.client.HTTPConnection("127.0.0.1", client_port(n), timeout=timeout)
        headers = {name: value for name, value in [("Authorization", token), ("User-Agent", agent)] if value}
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        return link.getresponse()

    def call(self, n, path, body=None, **options):
        """The answer, which has an "error" if the call failed in any way."""
        try:
            return json.load(self.send(n, path, body, **options))
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"error": repr(error)}

    def put(self, n, key, value="v", lease=0, **options):
        """The revision, or None if the write was not acknowledged."""
        answer = self.call(n, "/v3/kv/put", {"key": b64(key), "value": b64(value), "lease": lease}, **options)
        return int(answer["header"]["revision"]) if "header" in answer else None

    def put_keys(self, n, keys):
        """In one transaction."""
        puts = [{"request_put": {"key": b64(key), "value": b64("v")}} for key in keys]
        return "header" in self.call(n, "/v3/kv/txn", {"success": puts})

    def get(self, n, key, **options):
        """A list of one value or none, or None if the read was refused."""
        answer = self.call(n, "/v3/kv/range", {"key": b64(key)}, **options)
        if "header" in answer:
            return [base64.b64decode(kv.get("value", "")).decode() for kv in answer.get("kvs", [])]

    def write_megabytes(self, n, megabytes):
        for _ in range(megabytes):
            assert until(lambda: self.put(n, "large", bytes(1_000_000)))

    def seconds_to_write(self, n, most=35):
        """How long it is until a write is acknowledged. It gives up after about `most`."""
        began = time.monotonic()
        until(lambda: self.put(n, "again"), most)
        return time.monotonic() - began

    def passes(self, n: int, probe: str) -> bool:
        try:
            return self.send(n, probe).status == 200
        except (OSError, http.client.HTTPException):
            return False

    def status(self, n):
        return self.call(n, "/status", timeout=5)

    def state(self, n):
        return self.status(n).get("state")

    def states(self):
        return {f"n{n}": self.state(n) for n in sorted(self.running)}

    def is_healthy(self):
        found = [self.status(n) for n in self.running]
        return all(it.get("state") == "serving" for it in found) and any(it["takes_writes"] for it in found)

    def has_members(self, n, count):
        """As `n` sees it, and with no change under way."""
        status = self.status(n)
        return len(status.get("members", [])) == count and not status.get("change")

    def all_count(self):
        return all(self.status(n).get("counts") for n in self.running)

    def leader(self):
        leaders = until(lambda: [n for n in self.running if self.status(n).get("role") == "leader"])
        return leaders[0]

    def turn_authentication_on(self):
        """Returns root's token."""
        for path, body in [
            ("user/add", {"name": "root", "password": "root"}),
            ("role/add", {"name": "root"}),
            ("user/grant", {"user": "root", "role": "root"}),
            ("enable", {}),
        ]:
            assert "header" in self.call(1, f"/v3/auth/{path}", body), path
        return self.sign_in("root")

    def sign_in(self, user):
        """A user's password is its name."""
        return self.call(1, "/v3/auth/authenticate", {"name": user, "password": user})["token"]
