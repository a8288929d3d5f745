# Trying a new certificate before it is needed

**Problem.** Links last for months, so a bad renewal shows only at the next restart, which may be a whole rack's
([W1462](bugs/w1462-a-bad-renewal-looked-healthy.md)).

| Option | Verdict |
|---|---|
| Check the certificate against the node's own authorities | It misses an authority that only the peers lack, and their lists of names. It also blames a node that need not trust its own issuer |
| Make the links anew when the files change | The mistake is found by an outage |
| Publish chains and authorities in `/status`, for the command to compare | No metric, and a second copy of the handshake's rules |
| **Make one more handshake with each peer, and hang up** | Chosen. It is the real check, and 0.3 answers it |

The node looks at its files every 2 s, and whenever it is asked for `/status`. It calls its peers if the files differ, if a certificate in them has begun or
ended, if an ordinary dial was refused, or if the last try failed. A healthy cluster makes no such call, and neither does one that returns from an outage.

Between a change and its verdict, `/status` says `certificate_untried`, and `fleet hold` refuses. Otherwise a script that renews and then holds would
outrun the check. A bad certificate on any member refuses the hold, even with `--allow-slow`, since the one that stops needs a handshake with each.

**What is left.** Nobody can try the client port's certificate on the clients. It is checked only for its dates, its uses and its key. A peer that
does not run is not asked, and neither is one that cannot be dialled.
