# S2611: a monitoring certificate gained every right when its listed authority expired or was replaced

**Status: fixed.** A test of the fleet's tools found it.

**How it showed.** Monitoring's authority lay below the clients'. Once the members' copy of it had expired, or had been replaced as the runbook says, Prometheus's certificate wrote a key and added a user.

**Cause.** A certificate counted as a monitor's only while it verified under monitoring's file. Any failure there left it a client's.

**Fix.** It is a monitor's if it descends from a listed key, whatever the dates are, or if its chain cannot be read. A machine remembers each key that has been
listed, as an empty file in its cache folder. Such an authority gives a client's rights only where it is listed for clients.

The first memory was one file with the keys in it, named after `--trusted-ca-file`. A test of the fix showed that a damaged one kept every member of the machine from starting, and that
renaming the clients' file lost it. The first rule also looked at every certificate that was shown, and so demoted a client that sent the site's whole bundle.

We also weighed giving a client's rights only below authorities that are listed themselves. That needs no memory, but an upgrade would lock out all who use an intermediate authority.

**Cost.** A machine or container that has never listed the old authority cannot know of it. So the manual says to give monitoring an authority that is below no other, or to revoke the old one.

**The same mistake elsewhere.** We read the other checks of certificates, revocations, administrators and foundings for errors that pass for permission. One did: [an unreadable note of a founding](w2610-init-if-blank-founded-twice.md).

**Test.** `a_monitor_gains_no_right_when_its_authority_expires_or_is_replaced`.
