# W3002: a restore by root stops the archive's collection

Found by a model that tested the archive's holds, pauses and scrubbing.

## How it showed
The nodes ran as their own user, and root restored from their folder with a umask of 027. They never deleted anything from the archive again. It came with N134's fix.

## Cause
The restore made the folder `holds`, which the nodes could not list, and collection ended at that error.

## Fix
A new folder in an archive is given to the owner of the one above. If the holds still cannot be listed, as after a restore by a third user, only expiry waits, with ArchiveUpkeepFailing.

## Test
`a_folder_within_belongs_to_the_owner_of_the_one_above` in `crates/host/src/real/objects.rs`, which shows it only as root, and
`holds_that_cannot_be_listed_stop_only_expiry` in `crates/archive/tests/archive/refusals.rs`.
