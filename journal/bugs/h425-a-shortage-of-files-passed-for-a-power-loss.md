# H425: a shortage of files passed for a power loss

**Status: fixed.** Found by a reading of the code.

**How it showed.** It was not seen on a running node. One that could open no more files found no memo, as after a power loss.

**Cause.** Every error in reading the memo, or the files that lead to it, counted as "there is none".

**Fix.** A lack of descriptors or memory is told apart. Loading logs it and waits until it has passed, and the other uses return the error.

**Cost.** A node that must read its memo stands still while the shortage lasts.

**Test.** `a_memo_is_awaited_while_no_file_can_be_opened`, in `server`.
