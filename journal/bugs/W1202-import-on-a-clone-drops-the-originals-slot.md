# W1202: `import` on a restored copy claims the original's slot, and its advice then drops it

A model testing the operator's tools found it.

## How it showed
`import` on a clone failed, and advised `--abort`. That dropped the source's slot at the original's next switchover, and the original's import stopped for good.

## Cause
The command always ran `ALTER SUBSCRIPTION … ENABLE`, which counts as the operator's word that no other cluster reads the slot.

## Fix
`pg_stat_subscription_stats` has a column `restored`, and every step of `import` refuses while it is true. That covers the kin: a clone altered the shared publication, and dropped it by `--abort` once its subscription had no slot.
Enabling only a disabled subscription would have missed a backup that was taken while it was disabled. A writer of 0.2.0 lacks the column, and gives no protection.

## Test
`a_restored_copy_leaves_an_import_alone_until_it_is_told_to_take_it_over`, in `crates/ledgerline/tests/cluster/replication/import_proof.rs`.
