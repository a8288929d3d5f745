# S504: a move from etcd turned a permission for nothing into one for every key

**Status: fixed.** A test of the backup tools found it.

**How it showed.** A role of etcd had the range from the empty key to `\0`, which client libraries send for the empty prefix. etcd 3.4 and 3.5.1 store that, and allow nothing by it. After `restore` or `import`, its user read and wrote every key.

**Cause.** The conversion took the empty key for the lowest. To etcd it comes after all others.

**Fix.** A permission that holds no key in etcd is left out, and both commands name it.

**Cost.** None. A role that was converted earlier keeps the wide permission, which looks like one that was meant.

**Test.** [`s504_a_move_from_etcd_widens_an_empty_permission`](../../bug-tests/fixed/s504_a_move_from_etcd_widens_an_empty_permission.py).
