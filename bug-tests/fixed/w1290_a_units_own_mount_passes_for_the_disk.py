"""A lone founder's data directory is a disk, or a bind mount from the same file system. It is also bound onto itself, as systemd
does. After a reboot only that last mount is there.

Without the fix: an empty cluster is founded, and denies an acknowledged key.
What should: the member refuses, and founds anew only once an empty volume is mounted.
"""

import subprocess

from plumbing import CAULK, SCRATCH, Cluster, judge, mount, until
from plumbing.power import need

c = Cluster(1, "--init-if-blank")
unit = ("unshare", "--mount", "sh", "-c", 'mount --rbind "$0" "$0" && exec "$@"', c.dir(1), CAULK, "serve")


def refusals():
    return c.log(1).read_text().count("is not mounted")


def denies_a_key_without_its_mount():
    c.start(1, program=unit)
    need(until(lambda: c.put(1, "precious")), "a write")
    c.cut_power(1)
    subprocess.run(["umount", c.dir(1)], check=True)
    earlier = refusals()
    c.start(1, program=unit)
    need(until(lambda: c.get(1, "precious") == [] or refusals() > earlier), "a founding or a refusal")
    is_denied = c.get(1, "precious") == []
    c.cut_power(1)
    return is_denied


volume = SCRATCH / "volume"
volume.mkdir(mode=0o700)
mount(c.dir(1), 500)
without_disk = denies_a_key_without_its_mount()
subprocess.run(["find", c.dir(1), "-mindepth", "1", "-delete"], check=True)
subprocess.run(["mount", "--bind", volume, c.dir(1)], check=True)
without_volume = denies_a_key_without_its_mount()
judge(without_disk or without_volume, f"n1 denies a key without its disk: {without_disk}, without its volume: {without_volume}")
