# W241: a restore of etcd from a snapshot went unseen

## How it showed
On real processes, three storage nodes were replaced, and etcd was then restored from before that with `etcdctl snapshot restore` and its usual settings.
Only the replaced nodes answered, and recovery did not doubt the store ([V2](V2-old-metadata-opens-the-volume.md)). In that run it waited all the same, because
those nodes had read later durable points from their sockets.

## Cause
The store's incarnation was etcd's cluster id plus its term. A restore with the same members and token gives the same id, and begins at term 2. That is
also the term of an etcd that has had no election since it was made.

## Fix
Each revision of etcd's keys has an entry in its Raft log, but a restore keeps the revisions and begins a new log. So the amount by which the revision is
ahead of the log's index is now part of the incarnation (`meta/src/etcd.rs`). It is zero in an etcd that was never restored. Entries that change no key wear
it down, so it is counted in steps of 4,096.

## Cost
Reading the incarnation takes a second call to etcd. In an etcd that was once restored, passing a step counts as an election.

## Test
`the_incarnation_changes_when_a_snapshot_is_restored`, in `crates/meta/tests/store/etcd.rs`.

## What remains
A restore still goes unseen if it comes to the same id and term, and either etcd does not let this client ask for its status, or the snapshot is from within
4,096 revisions of an earlier restore. A new `--initial-cluster-token` for each restore rules out both.
`old_metadata_is_refused_though_the_restore_left_the_incarnation_as_it_was`, in `crates/sim/tests/scenarios/rollback.rs`, shows what follows from any unseen restore, and is expected to fail.

Without the status, such an etcd gives the same id, term, revisions and values as one that has run on. So the only cure is to doubt it always. Then a new process could never open the volume
on three copies, though nothing was put back and etcd has not so much as held an election; `three_copies_suffice_for_a_new_process_if_a_writer_has_seen_the_store_restart` demands that it can.
Refusing to use such an etcd at all would shut out every user that may not ask for the status. Neither was built.
