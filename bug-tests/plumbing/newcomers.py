"""A member that returns when all the members that it knew are gone."""

from .certified import Certified
from .cluster import endpoints
from .machine import CAULK, judge, launch, until


def judge_a_member_that_left_at_a_recovery(c: Certified, has_stranger: bool = False) -> None:
    """n3 goes down just after a forced recovery, before any commit. n4 and n5 join, n1 and n2 fail, and n3 returns.

    With a stranger, a blank node that is no member answers the recovery too."""
    c.cut_power(1, 2)
    c.wipe(1, 2)
    c.start(1, 2)
    assert until(lambda: c.state(3) == "lost")
    strangers = [6] * has_stranger
    c.start(*strangers, members=[*c.all, *strangers])
    assert until(lambda: all(c.status(n) for n in strangers))
    launch(CAULK, "recover", "--accept-loss", endpoints(*c.all, *strangers))
    # Two suffice for an election. If the third were killed before it is proven, it would rightly wait for n3.
    assert until(lambda: c.status(3).get("leader") and c.state(1) == c.state(2) == "serving")
    c.kill(3)
    c.kill(1, 2, *strangers)
    c.flags = ["--fsync-window=0"]
    c.start(1, 2)

    def join(n: int) -> None:
        assert until(lambda: c.add(1, n) or len(c.status(1).get("members", [])) == n), c.states()
        c.start(n, members=range(1, n + 1))
        assert until(lambda: c.status(n).get("counts") and not c.status(n).get("change"))

    join(4)
    join(5)
    assert until(lambda: c.put(5, "key"))
    c.kill(1, 2)
    c.start(3)
    is_written = until(lambda: c.put(4, "again", timeout=1), 30)
    refusal = c.status(3).get("misplaced")
    assert is_written or refusal
    judge(not is_written, f"{c.states()}. {refusal}")
