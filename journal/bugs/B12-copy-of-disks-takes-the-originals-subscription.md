# B12: a copy of the disks consumes the original's subscription, which then stops for good

Found by a model testing backups.

## How it showed
**Promise:** docs/operations.md, as in B2. docs/replication.md: a subscription "applies each of the source's transactions exactly once". **Needs:** an operator's step. No archive is involved.
**Shows:** copy a subscribed cluster by the four steps, and run the copy while the original is still stopped. The source has 100 rows. The original stays at 1, with "slot "feed" is at …, ahead of the subscription", and the hint to empty its tables and begin again. 2 of 2. **Control:** the copy is not started.

## Cause
`Subscription::is_restored_in` (`catalog/src/subscription.rs`) compares cluster ids, which a copy keeps.

## Fix
A subscription also stores its site, by which the archive knows a copy too (`sql/src/replication/subscriber/site.rs`). At another site it counts as restored: it does not run,
`DROP SUBSCRIPTION` leaves the slot, and `import` refuses. `CREATE`, `ENABLE` and each start of the worker store the site, so a cluster may change its keys and later move.
The site has a key of its own, which 0.2.0 ignores.

A copy of disks on which only 0.2.0 has run the subscription has no site, and still takes the slot. So does a copy that keeps the original's keys.

## Cost
A cluster that gets new keys and moves, with no start of the worker in between, needs `ENABLE`.

## Test
`disks_with_both_new_keys_and_a_new_address_leave_the_originals_slot_alone` in `crates/ledgerline/tests/cluster/restored.rs`.

## Weighed again after 0.3.0
A copy that keeps the original's keys still passes for the original. The cure that was proposed is to count a cluster as a copy once its directories' fingerprints have changed. We read the code for it, and did not build it.
- The fingerprint belongs to each storage node, and the site to the cluster. Recovery would have to decide that a whole cluster has been copied, and record that, since one moved node is routine.
- On some file systems a directory's fingerprint changes with every mount. There a power cut of the site would stop every subscription until an operator came, and begin a new timeline.
- A snapshot of a block device keeps its fingerprints, and that is how disks are most often copied.

The second point would need a rule of its own, such as trusting only a time of birth. So a cure for copies of files looks possible.

## The cure for subscriptions
A subscription also stores its *home*: the metadata store's addresses, and for a cluster on one machine its directory's path and time of birth. A copy cannot run on the original's store, so it has another home whatever its keys.
It counts as a copy if no place is left of the stored ones, or if the directory was born anew. No storage node and no recovery takes part, which was the objection above.

Comparing the site's one hash of the store's addresses was simpler, but replacing a member of etcd would then have stopped every subscription.

**Cost.** `ENABLE` is needed after a store gets all new addresses at once, as when an embedded one moves to another machine, and after a local cluster's files are moved by copying. No failure that the cluster heals by itself does either.

**Still open.** The archive goes by the site alone, so such a copy still takes the original's timeline, and the script now shows that. A snapshot of block devices with the same paths and addresses differs in nothing that is stored here.

The test is `a_copy_of_the_files_that_keeps_the_keys_leaves_the_originals_slot_alone` in `crates/ledgerline/tests/cluster/restored.rs`. The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
