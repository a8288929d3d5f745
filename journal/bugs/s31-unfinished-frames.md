# S31: unfinished frames on many connections take too much memory

**Status: fixed.**

**How it showed.** In an attack on the fix of S17, one address finished its handshakes, and left something else unfinished. For each
1,000 connections the node grew by 104 MB with most of a TLS handshake message, by 109 MB with a certificate of 62 kB behind a good
one, and in plain text by 100 MB with a block of HTTP/2 headers. One address could have 10,000 connections.

**Cause.** The libraries buffer these where no pool sees them. An idle connection takes 21 kB, or 28 kB with TLS, so even one
unfinished frame of 16 KiB on each was too much.

**Fix.** One source gets 2,000 connections, or a fifth of `--max-client-connections` if that is more. A chain's authorities may take 16 KiB.

**Cost.** More than 2,000 connections through one proxy or NAT need a higher `--max-client-connections`.

**Test.** `one_source_gets_only_a_share_of_a_large_allowance`, in `crates/server/src/admission/connections.rs`, and
`a_good_certificate_is_refused_with_padding_behind_it`, in `crates/server/src/tls/tests.rs`.
