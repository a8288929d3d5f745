"""Any user, even one with no permission, can put members under a maintenance hold for years. That silences their
alerts.

What should happen: only an administrator can hold a member.
"""

from plumbing import Cluster, judge, until
from plumbing.holds import hold_lease
from plumbing.power import need


def held():
    return c.send(1, "/metrics").read().decode().count("\ncaulk_held{")


c = Cluster(3).found()
need("header" in c.call(1, "/v3/auth/user/add", {"name": "nobody", "password": "nobody"}), "a user")
c.turn_authentication_on()
token = c.sign_in("nobody")
for n in c.all:
    c.call(1, "/v3/lease/grant", {"ID": hold_lease(n), "TTL": 9_000_000_000}, token=token)
count = until(held, 10)
judge(count > 0, f"a user with no permission has held {count} members")
