# S2611: a monitoring certificate gained every right when its listed authority expired or was replaced

**Status: fixed.** A test of the fleet's tools found it.

**How it showed.** Monitoring's authority lay below the clients'. Once the members' copy of it had expired, or had been replaced as the runbook says, Prometheus's certificate wrote a key and added a user.

**Cause.** A certificate counted as a monitor's only while it verified under monitoring's file. Any failure there left it a client's.

**Fix.** It is a monitor's if a listed key has signed any certificate of its chain, whatever the dates are, or if one of them cannot be read. A machine remembers each key that has been
listed, in its cache folder, until that authority is listed for clients.

We also weighed giving a client's rights only below authorities that are listed themselves. That needs no memory, but an upgrade would lock out all who use an intermediate authority.

**Cost.** A machine or container that has never listed the old authority cannot know of it. So the manual says to give monitoring an authority that is below no other, or to revoke the old one.

**The same mistake elsewhere.** We read the other checks of certificates, revocations, administrators and foundings for errors that pass for permission. One did: [an unreadable note of a founding](w2610-init-if-blank-founded-twice.md).

**Test.** `a_monitor_gains_no_right_when_its_authority_expires_or_is_replaced`.
