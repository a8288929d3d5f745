# W2740: a fleet file is read otherwise than it was meant

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it showed.** `fleet plan` accepts all of these with no complaint:

- Zero-padded addresses such as `10.0.1.[010-012]` pass for host names, and resolve as octal. So `127.0.1.010` and `127.0.1.8` count as two machines, even in two racks. `10.0.1.256` passes too.
- `admin-cert-allowed-cn: 007` becomes `7`, and the machines `010` and `no` become `10` and `false`.
- A token that is written as a `|` block keeps its newline, and a `tls` path may be `~/x` or `ca.pem`. The test leaves these two out.

**Cause.** YAML reads such values as numbers or truth values, and only the token has a guard against that. Whatever is no IP address is taken for a host name.

**Fix.** The file is refused, with its line, in each of these cases:

- A machine, or a setting that takes text, is one that YAML did not read as text.
- A host's last label is a number, and it is no IPv4 address. One that the lock has already is let through, so that it can be retired.
- A new value of a setting has a line break.
- `heal:` or `backups:` has nothing after it, which used to turn it off.
- A time other than `keep` has an `M`, which means months.
- Two racks differ only in case.

`fleet render systemd` refuses a `tls` path that is not absolute.

**Cost.** A few files that 0.4 read rightly need quotes now, such as one with a common name of plain digits.

**Test.** [`w2740_a_fleet_file_is_read_otherwise_than_it_was_meant`](../../bug-tests/fixed/w2740_a_fleet_file_is_read_otherwise_than_it_was_meant.py), and `a_file_that_would_be_misread_is_refused_at_its_line`.
