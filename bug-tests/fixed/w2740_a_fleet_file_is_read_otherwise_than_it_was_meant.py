"""Fleet files have values that YAML or the resolver reads in an unexpected way.

Each must be kept as it was written, or refused.
"""

import os

from plumbing import SCRATCH, caulk, judge

os.chdir(SCRATCH)


def lock(machine, settings=""):
    """Empty if the file is refused."""
    racks = f"racks: {{r1: {machine}, r2: 127.0.1.8, r3: 127.0.3.1}}"
    cluster = "clusters: {billing: {voters: 3, keepers: 0}}"
    (SCRATCH / "fleet.yaml").write_text(f"{racks}\nsettings: {{allow-plain-text: true, {settings}}}\n{cluster}\n")
    (SCRATCH / "fleet.lock").unlink(missing_ok=True)
    return (SCRATCH / "fleet.lock").read_text() if caulk("fleet", "plan", "--write")[0] else ""


assert lock("127.0.2.1")
misread = {
    "an octal address": lock("127.0.1.010"),
    "an impossible address": lock("127.0.1.256"),
    "a machine named 010": '"10"' in lock("010"),
    "a name of 007": '"7"' in lock("127.0.2.1", "admin-cert-allowed-cn: 007"),
}
judge(any(misread.values()), f"misread: {[case for case in misread if misread[case]]}")
