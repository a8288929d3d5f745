# S502: streams in gzip took memory without bound

**Status: fixed.** A test of the client port's guards found it. It was new in 0.2.

**How it showed.** A client with no user filled the windows of four streams on each of 300 connections with empty messages in gzip. The node grew by 1.26 GB, and refused nothing.

**Cause.** Requests were charged once they had been expanded, and expanding yields. So the connection got ahead of the charge, and its whole window waited in `h2`.

**Fix.** That of [H501](h501-a-burst-of-renewals-closed-its-connection.md). Bytes are charged as they come, and are expanded only as the call takes them.

**Cost.** An address can now really hold its 128 MiB of requests, where empty messages used to count for 512 bytes each. S45's test grows by 231 MB, where it grew by 119.

**Test.** [`s502_compressed_streams_wait_uncharged`](../../bug-tests/fixed/s502_compressed_streams_wait_uncharged.py). The node grows by 177 MB.
