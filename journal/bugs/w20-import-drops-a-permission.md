# W20: `import` dropped a permission

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A role could write a range in etcd, and not after the import. Nothing said so.

**Cause.** etcd can hold one range twice in a role, if another range has the same first key, and then allows what either entry allows. `import`
granted them in turn, and in caulk the second grant replaces the first.

**Fix.** The entries for one range are merged first.

**Cost.** None.

**Test.** `an_import_keeps_both_grants_of_a_range_that_etcd_holds_twice`.
