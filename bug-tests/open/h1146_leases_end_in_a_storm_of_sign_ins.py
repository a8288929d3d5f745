"""400 clients sign in at once and then renew leases of 5 s, as etcd's Go client does when its member has stopped.

What happens: the member verifies two passwords at a time, and the later clients' leases end meanwhile.
What should: all are renewed.
"""

from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge

LEASES = range(1, 401)
c = Cluster(1, "--fsync-window=0").found()
token = c.turn_authentication_on()


def grant(lease: int) -> bool:
    return "TTL" in c.call(1, "/v3/lease/grant", {"ID": lease, "TTL": 5}, token=token)


def renew(lease: int) -> bool:
    own = c.call(1, "/v3/auth/authenticate", {"name": "root", "password": "root"}, timeout=10).get("token")
    return bool(own) and "TTL" in c.call(1, "/v3/lease/keepalive", {"ID": lease}, token=own).get("result", {})


with ThreadPoolExecutor(len(LEASES)) as clients:
    assert all(clients.map(grant, LEASES))
    ended = list(clients.map(renew, LEASES)).count(False)
judge(ended > 0, f"{ended} of {len(LEASES)} leases ended")
