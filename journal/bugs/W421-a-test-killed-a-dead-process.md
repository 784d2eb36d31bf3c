# W421: a cluster test killed a process that was already dead

## How it showed
On a busy machine, `folders_from_different_moments_open_only_on_an_operators_word_and_say_so_for_good` failed with `No such process`. The database was not at fault.

## Cause
The test killed every node, and then wiped the metadata store, which begins by killing it. That second signal succeeds only while the process is still a zombie,
so it depended on how soon the system reaped orphans.

## Fix
The test removes the dead store's folder and sends no second signal. Its faults and its checks are the same.

## Cost
None.

## Test
That test, in `crates/ledgerline/tests/cluster/rollback.rs`.
