# W1701: a password that is given as `import` asks bars the second database

A model testing the mends of import found it. No release has it.

## How it showed
A role with an MD5 password arrived without one, and was given one. The same server's second database was then refused.

## Cause
Since the mend of [Y18](Y18-import-merged-namesakes.md), a namesake must have the same verifier. Nothing records which source a role came from.

## Fix
A role whose password is for MD5 is stored with `ledgerline.imported_from`, the source's system identifier and its id for the role. Only a superuser can set that. A namesake with the same origin may have any verifier. The writer must have the new setting.

A role that has no password at all on the source, or that 0.2.0 imported, has no origin, so its verifiers must still be made alike.

## Test
`a_role_whose_md5_password_was_replaced_is_known_again_and_none_can_pose_as_it`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
