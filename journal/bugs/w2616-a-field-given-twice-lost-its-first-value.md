# W2616: a JSON field that was given twice lost its first value

**Status: fixed.** A test of the clients found it.

**How it showed.** A transaction had a `compare` that was false, and then an empty `compare`. It was run without the guard, although the manual says that a request which can be read in two ways is refused.

**Cause.** The JSON library keeps the last of two values. The gateway compared only the two *spellings* of a field, after the library had read it.

**Fix.** The gateway reads objects itself, and refuses a field that has two different values.

**Cost.** None. What follows the first JSON value of a unary request is still ignored.

**Test.** `a_field_in_both_spellings_must_have_one_value`.
