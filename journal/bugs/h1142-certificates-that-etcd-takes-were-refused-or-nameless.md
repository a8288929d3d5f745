# H1142: certificates that etcd takes were refused, or had no name

**Status: fixed.** A test of real clients beside etcd found it. 0.2 has it too.

**How it showed.** A client whose common name was a T61String or a BMPString got `user name is empty`. One with `anyExtendedKeyUsage` failed its handshake.

**Cause.** The parser reads neither encoding as text, and the TLS library wants the very use.

**Fix.** Both encodings are read where programs agree on them: a T61String in ASCII, and a BMPString without surrogates. Any other still names nobody, since a guess could name another user.
If the library refuses a chain for its uses, the chain is verified again in full, with the rule for uses that trusted certificates already had.

**Cost.** Such certificates now have the rights of their names, as in etcd. [Two other kinds](h1143-critical-policies-and-uri-constraints-are-refused.md) are still refused.

**Tests.** `a_common_name_is_read_in_any_encoding_that_leaves_no_doubt`. [The table of chains](../../bug-tests/fixed/s503_a_listed_certificate_signs_anything.py) that is shown to caulk and to etcd
has two more good chains, and its bad ones again with `anyExtendedKeyUsage`.
