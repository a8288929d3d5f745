# S803: anybody recovers an image from before authentication

**Status: open.** The fix of [S50](s50-a-stranger-takes-one-node.md) leaves it, as its author noted.

**How it shows.** A cluster with users loses every disk. n1 gets an image from before authentication was turned on. Anybody can run `caulk
recover`, and then read the image's keys.

**For an operator.** Without client certificates, anybody can recover an image from before `auth enable`, if no member in reach knows better.
What helps: Require client certificates.

**Cause.** No disk that is left says that the cluster has users.

**Why no fix is known.** The disks are those of a cluster that never had any, where `caulk recover` must need no password.
Evidence would have to come from outside them. A flag that says "this cluster has users" protects only those who give it, as `--client-cert-auth` already does. To ask every cluster for the
secret would refuse each recovery that the manual describes.

**Test,** expected to fail: [`s803_anybody_recovers_an_image_from_before_authentication`](../../bug-tests/open/s803_anybody_recovers_an_image_from_before_authentication.py).
