# H2615: an authority in a file of several was passed over in silence

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Two authorities were joined with `cat`, and one had a byte-order mark, or the first lacked its last newline. The members trusted only one, `fleet status` said that all was well, and the
next step of the rotation locked clients out.

**Cause.** The library that reads PEM passes over every line that it does not recognise.

**Fix.** A file is refused unless each certificate that begins in it was read, and the message says how to save it. A running member keeps the files that it last read, and `caulk status` says so.

**Cost.** A member no longer starts with such a file.

**Test.** `no_authority_of_a_file_is_passed_over_in_silence`.
