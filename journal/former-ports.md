# A port stays one cluster's

**The problem.** A plan took the lowest free port, on the guess that the token keeps clusters apart. It keeps only peers apart. A client that
had kept its first endpoints sent 23 of 60 writes to another cluster, which acknowledged them ([W482](bugs/w482-a-port-passed-to-another-cluster.md)).
etcd's clients cannot check who answers, and one certificate serves a whole fleet. So the planner must remember.

Only the last option was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| One pair of ports for each cluster, on every machine | 1,200 clusters need 2,400 ports, and the default range has 1,000. A forgotten cluster's pair must still be remembered |
| Ports that follow the serial | The default range is used up after 500 plans at most |
| A high-water mark for each machine | Each drain and return uses up about 126 ports in a large fleet, so the eighth is refused |
| A new field in the lock | Release 0.2 refuses unknown fields, and members read the lock at every start. One would stay down during an upgrade, or after a rollback |
| A second file | Nothing shows that it was never committed |
| **Entries in the form of dead machines, one for each address and cluster** | Release 0.2 reads them and places nothing there. A cluster gets its own ports again, so drains use up only those of clusters that do not return |

**What it costs.** The lock grows by a line for each member that leaves. A plan by 0.2 drops the entries, and ports that were left under 0.2 are
not known. Nor is a machine recognized under another host name. The next format of the lock should give the entries a field.
