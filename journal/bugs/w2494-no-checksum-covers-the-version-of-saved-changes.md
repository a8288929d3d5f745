# W2494: no checksum covered the version of a file of changes

**Status: fixed.** A reading of the format found it, while a failure of the seeded test of shipping was traced.

**How it showed.** A file with a flipped bit in its version passed as whole. A flip from 4 to 5 would have made a restore finalize an upgrade.

**Cause.** The version is the one byte outside the frames.

**Fix.** From version 5 on, the head repeats it. A version below 2, which never had such files, is damage.

**Cost.** Two bytes for each file. A flip between the versions 2 and 3 still passes, and both are restored at version 3.

**Test.** `no_flipped_bit_makes_another_version_of_a_file`.
