"""Release 0.1 restores a backup, which takes the revision to 16 digits. The same backup is then restored by this release.

What happens: the revision falls to 13 digits.
What should: it rises.
"""

from plumbing import CAULK, Cluster, judge, until
from plumbing.operating import BACKUP_OF_0_1, long_revision, restore_with
from plumbing.power import need

c, seen = Cluster(1), long_revision()
restore_with(CAULK, c, 1, BACKUP_OF_0_1)
revision = need(until(lambda: c.put(1, "key")), "a write")
judge(revision <= seen, f"a client saw revision {seen}, and then {revision}")
