# W9770: an earlier release restores a clone without its inherited pages

## How it showed
The build of 1806c939 restored a clone's archive and said that Ledgerline was up. Tables that the clone had rewritten were whole, and a query of `payments` got "the volume is damaged: malformed tree".
Release 0.2.0 restored it too, and refused logins only because that clone had changed the page with the catalog's version.

## Cause
A clone's archive has only the pages that it has changed, and one that names its parent. An earlier release does not read that page, and takes the others for empty.

## Fix
A clone's `Geometry` has the field `is_clone`, which is written only when it is set. Every release refuses a stored value with a field that it does not know.
The geometry already goes from the volume's state to each storage node, into the archive's marker, and back through `rebuild-metadata`. So no message had to be added, and the clone's metadata is guarded too.
`Origin::first_state` sets the field for a clone, and clears it for a restore or a standby, which are whole.

## Test
`snapshots_of_an_encrypted_archive_are_cloned_restored_listed_and_dropped`, in `crates/ledgerline/tests/cluster/clones.rs`, checks that the clone's marker has the field and that its parent's does not.
