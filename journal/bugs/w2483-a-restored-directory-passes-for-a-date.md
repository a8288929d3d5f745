# W2483: a member started blank beside a restored directory

**Status: fixed.** A test of the backup tools found it.

**How it showed.** The lock of a restored fleet was lost and planned anew. The members started blank on `billing.1`, beside their data in `billing.1799580896`.

**Cause.** Any number that was over 1,000 ahead was taken for the date on which an operator had set the directory aside. A directory that could not be listed passed for empty.

**Fix.** Only a number that spells a day of the calendar, and has not the ten digits of a time in seconds, is a date. An error in listing stops the member.

**Cost.** A directory that is set aside under any other number must be moved away, or given a name that is no number.

**Test.** [`w2483_a_restored_directory_passes_for_a_date`](../../bug-tests/fixed/w2483_a_restored_directory_passes_for_a_date.py) and `the_serial_of_a_restore_or_of_a_long_lived_fleet_is_no_date`.
