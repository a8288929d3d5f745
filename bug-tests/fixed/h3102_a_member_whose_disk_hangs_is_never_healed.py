"""The disk of a voter hangs with no error, under a process that goes on answering.

The spare must take its place.
"""

from plumbing import DISK, judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(4), {"billing": {"keepers": 0}})
f.plan()
hung = next(machine for machine, record in f.machines().items() if record["rank"] == 5)
other = next(it for it in f.machines() if it != hung)


def is_replaced() -> bool:
    members = f.call(other, "/status").get("members", [])
    return {it["name"] for it in members if it["kind"] == "voter"} == {*f.machines(), f.spare()["machine"]} - {hung}


# Nothing in here may end the program, which would leave the disk frozen.
with f.founded_with_a_hung_disk(hung):
    hangs = until(lambda: f.put(other, "key") and "for its disk" in f.status(f.machines()[hung]).get("detail", ""))
    f.start_healer()
    is_healed = hangs and until(is_replaced, 90)
need(hangs, "a hung voter that answers")
judge(not is_healed, f"it is replaced: {is_healed}. The healer: {(DISK / 'healer.log').read_text()}")
