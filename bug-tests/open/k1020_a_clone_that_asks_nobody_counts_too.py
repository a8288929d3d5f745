"""Disks are declared honest. A clone of n3's machine boots, with its machine id, and no UUID that differs. A partition
leaves each of the two with one other member.

What happens: the clone looks like n3 after a reboot, so it asks nobody. Both sides take writes.
What should: at most one side serves.
"""

from plumbing.splits import run_a_member_beside_its_image

run_a_member_beside_its_image(window="0", is_clone=True)
