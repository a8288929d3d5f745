"""The disk of a voter hangs with no error, under a process that goes on answering.

The spare must take its place.
"""

from plumbing import DISK, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(4), {"billing": {"keepers": 0}})
f.plan()
hung = next(machine for machine, record in f.machines().items() if record["rank"] == 5)
with f.founded_with_a_hung_disk(hung):
    others = [it for it in f.machines() if it != hung]
    need(until(lambda: f.put(others[0], "key")), "a write for the disk to hang on")
    need(until(lambda: "for its disk" in f.status(f.machines()[hung]).get("detail", "")), "a hung voter that answers")
    f.start_healer()
    is_healed = until(lambda: f.serving("voter") == {*others, f.spare()["machine"]}, 90)
judge(not is_healed, f"it is replaced: {is_healed}. The healer: {(DISK / 'healer.log').read_text()}")
