# W480: a `vouch` that came back with a copy of the metadata confirmed that copy

## How it showed
In a scripted simulation, an operator vouched for three nodes after a power cut, and the metadata was copied just then. The three were later cut off and
replaced, and commits followed. When the copy was restored, the volume opened on the three without those commits. This was the rest of [W242](W242-an-old-vouch-confirmed-old-metadata.md).

## Cause
A `vouch` says two things: that a disk has lost nothing, and that the store is no old copy. The first was tied to the disk's boot. The second was tied to nothing,
so the copy spoke for itself.

## Fix
`vouch` also stores a stamp, `Registration::vouched_store`. It is made of the store's incarnation and the version of the key that holds the confirmed layout (`volume/src/provenance.rs`).
A restore changes the first. A replacement of nodes changes the second, and so does writing that key back. A holder counts the word for the store only while the stamp is the store's present one.
The word for the disk counts as before.

## Cost
A registration has a new field, which wire version 8 covers. The holder makes three more small reads each time that it lists the registrations, until the word is taken back.

The word must be given again if the store restarts or holds an election before recovery has used it. `status` then goes on asking for it. Nothing that needed no operator needs one now.
If etcd was once restored, and tells its status only to some users, `vouch` must run as a user that is treated like the database nodes', or the stamps differ.

## Test
`old_metadata_is_refused_though_it_was_copied_just_after_an_operators_word`, in `crates/sim/tests/scenarios/rollback.rs`, restores the store's disk, and also writes its keys back.
