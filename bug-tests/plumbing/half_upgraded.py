"""An outage in the middle of an upgrade from release 0.1."""

import signal
import subprocess
import time

from .cluster import endpoints
from .machine import SCRATCH, until
from .operating import release_0_1
from .power import Moment, need
from .racks import Racks


def after_a_blackout(upgraded: tuple[int, ...] = (3, 4, 5), spared: tuple[int, ...] = ()) -> Racks:
    """Each returns with the program that it ran."""
    c = in_a_blackout(upgraded, spared)
    c.start(*(n for n in c.all if n not in upgraded), program=(release_0_1(), "serve"))
    c.start(*upgraded)
    return c


def in_a_blackout(upgraded: tuple[int, ...], spared: tuple[int, ...] = ()) -> Racks:
    """The others run 0.1. Only n5's disk has the key `precious`, and is not mounted. Those that are `spared` keep
    their power, but have crashed before that write."""
    old = release_0_1()
    c = Racks("aabbc")
    c.start(*c.all, program=(old, "serve"))
    assert until(lambda: all(c.states().values())), "five nodes"
    need(subprocess.call([old, "init", endpoints(*c.all)]) == 0, "a cluster of 0.1")
    c.settle()
    for n in upgraded:
        c.kill(n, how=signal.SIGTERM)
        c.start(n)
        c.settle()
    c.write(1, "before")
    c.kill(*spared)
    time.sleep(6)
    struck = [n for n in c.all if n not in spared]
    moment = Moment(c, *(n for n in struck if n != 5))
    c.write(5, "precious")
    need(until(lambda: c.holds(5, b"precious"), 1), "a copy on n5")
    c.cut_power(*struck)
    moment.drop_later_writes()
    c.dir(5).rename(SCRATCH / "unmounted")
    return c
