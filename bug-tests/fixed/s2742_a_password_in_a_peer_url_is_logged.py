"""A client asks to add a member whose URL has a user and a password in it. That is refused.

Without the fix: the audit line quotes the URL whole.
What should: no password is in the log.
"""

from plumbing import Cluster, judge, until
from plumbing.power import need

c = Cluster(1).found()
c.call(1, "/v3/cluster/member/add", {"peerURLs": ["http://user:the-password@127.0.0.1:1"]})
lines = need(until(lambda: [it for it in c.log(1).read_text().splitlines() if "MemberAdd" in it]), "an audit line")
judge(any("the-password" in it for it in lines), f"the log has {lines}")
