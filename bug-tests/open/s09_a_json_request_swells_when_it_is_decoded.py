"""A client with no user sends six JSON requests of 4 MB at once, each full of tiny objects.

What happens: the gateway decodes them before any check, and each object then takes about 1 kB.
What should: the node grows by at most 512 MB.
"""

import contextlib
import http.client
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, client_port, judge
from plumbing.grpc import STRANGER


def send(_):
    link = http.client.HTTPConnection("127.0.0.1", client_port(1), 60, STRANGER)
    with contextlib.suppress(OSError):
        link.request("POST", "/v3/kv/txn", '{"compare":[' + '{"key":""},' * 380_000 + "{}]}")
        link.getresponse().read()


c = Cluster(1, "--bcrypt-cost=4").found()
c.turn_authentication_on()
before = c.memory_mb(1)
with ThreadPoolExecutor(6) as pool:
    list(pool.map(send, range(24)))
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"the node grew by {grown} MB")
