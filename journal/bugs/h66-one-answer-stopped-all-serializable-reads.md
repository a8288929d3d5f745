# H66: one answer stopped all of a node's serializable reads

**Status: fixed.** A test of the clients found it.

**How it showed.** A follower was 150 MB behind, and passed on the answer to one put. Then the other members died. It refused every
client's serializable reads until a leader returned.

**Cause.** So that time does not go backwards on a connection, a node showed nobody a lower revision than any that it had passed on. Its
state could not get there without a leader.

**Fix.** Each connection notes the highest revision in its answers. While there is no leader, a serializable read needs only that. The
connection that got the answer is still refused: [K9](k09-a-connection-is-ahead-of-its-node.md).

**Cost.** While a node knows no leader, a serializable read can miss a write that it has answered on another connection.

**Test.** [`h66_one_answer_stops_all_serializable_reads`](../../bug-tests/fixed/h66_one_answer_stops_all_serializable_reads.py).
