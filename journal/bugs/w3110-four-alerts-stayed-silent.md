# W3110: four alerts stayed silent

**Status: fixed.** A reading of the rules and a test of the fleet's tools found them.

| Alert | Stayed silent when | Now |
|---|---|---|
| `CaulkTakesNoWrites` | A leader that is no target committed nothing, and no request failed on a target | It also fires if a follower has had an entry for a minute that is still not committed |
| `CaulkClusterGone` | The cluster had been gone for a day | It lasts while `caulk fleet backup` has the cluster in its lock |
| `CaulkNoHealer` | No healer had ever written its file, as when its key was missing | The targets of a fleet with `heal` have a label that says so |
| `CaulkRackOutageWouldStop` | A voter was dead, and any other member or keeper was held | Holds silence it only if every voter counts or is held |

**What is left.** Without a fleet's backups, nothing tells a cluster that has vanished from one that was deleted, so `CaulkClusterGone` still ends after a day. A leader that is no target, and sends its
followers no entries, shows only as `CaulkLeaderNotScraped`.

**Cost.** The new label begins new series in Prometheus.

**Tests.** Three cases in `deploy/alerts-test.yml`.
