"""What the programs in bug-tests share. docs/internals/testing.md says how they are run.

A program stages its story with `assert`, and ends with `judge`. It has a network, mounts and process ids of its own, so
it uses fixed ports and cleans nothing up.
"""

from .certified import Certified
from .cluster import Cluster, b64, client_port, client_url, endpoints, initial_cluster, peer_url
from .machine import CAULK, DISK, SCRATCH, caulk, judge, launch, mount, overwrite, until
