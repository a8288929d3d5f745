# H1582: founders that shared a cache directory refused their first founding

**Status: fixed.** A trial of [founding only once](../founding-only-once.md) on real processes found it, before any release.

**How it showed.** Three containers with `--init-if-blank` had one cache directory and the same paths. In 8 first starts of 8 one said that
it could not write there, and in 2 no cluster was founded.

**Cause.** They wrote the same temporary file, and one renamed it from under another. That failure used to be ignored.

**Fix.** Each write has a temporary file of its own. A crash in between leaves a few bytes behind.

**What is left.** They still share one keepsake, unless [each has its own `--run-dir`](../../docs/operating/deploying.md#what-a-machine-remembers).

**Test.** `several_can_replace_one_file_at_once`.
