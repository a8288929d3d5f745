# W2740: a fleet file is read otherwise than it was meant

**Status: open.** A test of the operator's tools found it, at 9b13aa6d. No fix has been tried.

**How it shows.** `fleet plan` accepts all of these with no complaint:

- Zero-padded addresses such as `10.0.1.[010-012]` pass for host names, and resolve as octal. So `127.0.1.010` and `127.0.1.8` count as two machines, even in two racks. `10.0.1.256` passes too.
- `admin-cert-allowed-cn: 007` becomes `7`, and the machines `010` and `no` become `10` and `false`.
- A token that is written as a `|` block keeps its newline, and a `tls` path may be `~/x` or `ca.pem`. The test leaves these two out.

**What helps.** Quote such values, and do not pad addresses.

**Cause.** YAML reads such values as numbers or truth values, and only the token has a guard against that. Whatever is no IP address is taken for a host name.

**Lead.** Refuse a value that YAML did not read as text where text is meant, and a host name whose last label is a number.

**Test,** expected to fail: [`w2740_a_fleet_file_is_read_otherwise_than_it_was_meant`](../../bug-tests/open/w2740_a_fleet_file_is_read_otherwise_than_it_was_meant.py).
