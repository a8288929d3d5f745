"""Stories about where a member is put, and on how large a disk."""

from .cluster import Cluster, endpoints
from .machine import CAULK, SCRATCH, judge, launch, until
from .power import need
from .racks import Racks


def put_a_second_member_on_a_machine(host: str) -> None:
    """The members are at 127.0.0.1 to 127.0.0.3. `caulk replace` must say that `host` is a member's machine too."""
    urls = {n: f"http://127.0.0.{n}:2380" for n in (1, 2, 3)}
    c = Cluster(3, "--initial-cluster=" + ",".join(f"n{n}={url}" for n, url in urls.items()))
    for n, url in urls.items():
        c.start(n, flags=[f"--listen-peer-urls={url}"])
    c.init()
    said, url = SCRATCH / "said", f"http://{host}:2390"
    with said.open("w") as file:
        launch(CAULK, "replace", "n3", f"--peer-url={url}", endpoints(*c.all), stdout=file, stderr=file)
    need(until(lambda: c.has_members(1, 4)), "a learner")
    judge("same machine" not in said.read_text(), f"replace says: {said.read_text()}")


def write_short_keys_to_the_stated_disk(count: int, retain: int) -> None:
    """The member has the disk that the manual asks for. Keys have three bytes, and values one."""
    pin, segment = 256 << 10, 64 << 10
    sizes = f"--retain-bytes={retain} --pin-bytes={pin} --segment-bytes={segment}"
    c = Racks("-", flags=f"{sizes} --fsync-window=0s --max-txn-ops=500")
    c.use_small_disk(1, megabytes=(retain * 3 // 2 + pin + 6 * 4 * count + 17 * segment) // 2**20 + 1)
    c.found()

    def put(first: int) -> bool:
        keys = [(i % count).to_bytes(3, "big") for i in range(first, first + 500)]
        return until(lambda: c.put_keys(1, keys), 15)

    refused = next((first for first in range(0, 4 * count, 500) if not put(first)), None)
    judge(refused is not None, f"the first put to be refused for 15 s: {refused}")
