# N111: An archive is unencrypted unless a key is given

Found by a model reading the project's records.

## How it showed
An archive is unencrypted unless a key is given, and then gives every row and password verifier to whoever reads the bucket. A key cannot be changed without a new archive. Data on disk is never encrypted.
Recorded: `docs/backups.md`, `docs/security.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N111-an-archive-is-readable-by-default.py`, which is expected to fail.
