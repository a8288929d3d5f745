"""etcd3gw watches a key on one member of three. The others are down until that member has ended its streams, and then return.

What happens: the library swallows the error and the end of the stream, so its caller never hears of anything again.
What should: it gets the next event, as from etcd.
"""

from etcd3gw import client
from etcd3gw.watch import Watcher
from plumbing import Cluster, b64, client_port, judge, until
from plumbing.power import need

c = Cluster(3).found()
events: list = []
gateway = client("127.0.0.1", client_port(1), api_path="/v3/")
gateway.session.trust_env = False
watcher = Watcher(gateway, "key", events.append)
need(until(lambda: c.put(1, "key") and events), "an event")
plain = c.send(1, "/v3/watch", {"create_request": {"key": b64("key")}}, timeout=20)
c.kill(2, 3)
try:
    print(plain.read())
except TimeoutError:
    print("the stream stays open")
c.start(2, 3)
need(until(lambda: c.put(1, "key", "later"), 40), "a write after the outage")
heard = until(lambda: events[-1]["kv"]["value"] == b"later", 5)
judge(not heard, f"its last event is {events[-1]}")
