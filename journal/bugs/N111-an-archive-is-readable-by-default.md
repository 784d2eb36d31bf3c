# N111: An archive is unencrypted unless a key is given

Found by a model reading the project's records.

## How it showed
An archive is unencrypted unless a key is given, and then gives every row and password verifier to whoever reads the bucket. A key cannot be changed without a new archive. Data on disk is never encrypted.
Recorded: `docs/backups.md`, `docs/security.md`.

## Cause
Encryption needs a key that is kept away from both the archive and the cluster, and only an operator can provide such a place.

## Fix
In part. A folder that the nodes make for an archive could be read by every user of the machine, while the data folders could not. It is now closed to other users.

No default can do the rest. A key that the cluster made for itself would be lost with the cluster, and every backup with it. Refusing an archive without a key would stop the backups
of clusters that upgrade. Changing a key in place, and encrypting the disks, would be new features.

## Test
`a_new_folder_is_closed_to_other_users_and_an_old_one_keeps_its_mode` in `crates/host/src/real/objects.rs`.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
