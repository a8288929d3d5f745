# H666: a removed member failed its share of every client's calls

**Status: fixed.** Found by a test with real clients.

**How it showed.** A member of five was removed and left running. A client that listed all five had a fifth of its puts fail, for good.
etcd's member exits.

**Cause.** It kept its client port open, and gRPC gives calls to any server that has sent its settings.

**Fix.** When it learns of its removal, it asks its connections to leave, as at a clean stop. On a new one in HTTP/2 it sends no settings
until a request has come, and closes it after half a second without one. gRPC's clients wait for the settings, and so go elsewhere. Those
that want a page do not wait. To exit or close the port would leave the operator without `/status`.

**Cost.** A gRPC client that knows only that member gets a failure to connect, as from etcd, and not "no leader".

**Tests.** `a_removed_member_sends_grpc_clients_away_and_still_has_its_pages`.
