# W766: two fleet commands misled scripts

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** `fleet recover --plan` exited with 0 although a cluster stayed stopped. `fleet backup --json` also printed plain text.

**Cause.** The first passed over clusters that the file lacked. The second's followers printed as `backup follow` does.

**Fix.** A selected cluster that is stopped and has no plan is named, with exit code 3. Under `--json` the followers write to standard
error.

**Test.** `a_known_loss_is_accepted_only_for_one_cluster_by_its_name` in
[fleet/consent.rs](../../crates/lab/tests/operator/fleet/consent.rs). `under_json_the_followers_keep_off_the_standard_output` in
[fleet/backups.rs](../../crates/lab/tests/operator/fleet/backups.rs).
