"""600 clients sign in at once and then renew leases of 5 s. Each gives its sign-in 5 s, and then tries again.
Each has its own password. To add 600 users would take minutes, so theirs differ only past the 72 bytes that bcrypt reads.

What happens: after the first seconds hardly any gets in, and the others' leases end.
What should: all are renewed.
"""

from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge, until

LEASES, PASSWORD = range(1, 601), "p" * 72
c = Cluster(1, "--fsync-window=0").found()
token = c.turn_authentication_on()
assert "header" in c.call(1, "/v3/auth/user/add", {"name": "many", "password": PASSWORD}, token=token)


def grant(lease: int) -> bool:
    return "TTL" in c.call(1, "/v3/lease/grant", {"ID": lease, "TTL": 5}, token=token)


def renew(lease: int) -> bool:
    user = {"name": "many", "password": f"{PASSWORD}{lease}"}
    own = until(lambda: c.call(1, "/v3/auth/authenticate", user, timeout=5).get("token"), 60)
    return bool(own) and "TTL" in c.call(1, "/v3/lease/keepalive", {"ID": lease}, token=own).get("result", {})


with ThreadPoolExecutor(len(LEASES)) as clients:
    assert all(clients.map(grant, LEASES))
    ended = list(clients.map(renew, LEASES)).count(False)
judge(ended > 0, f"{ended} of {len(LEASES)} leases ended")
