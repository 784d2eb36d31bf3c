# W1207: a restored superuser's new password has the old one's expiry

Found by a model testing the operator's tools.

## How it showed
**Promise:** P213, P208, P206. **Needs:** plain use: passwords that are rotated with `VALID UNTIL`.
**Shows:** `restore` and `restore --read-only` exit with 0, and neither's DSN can log in (3 of 3). Another superuser's password of that time is needed. **Control:** it has not yet expired.

## Cause
`adopt_superuser` (`catalog/src/store.rs`) and `Authenticator::secret` (`server/src/login.rs`) replace only the verifier.

## Fix
None yet.

## Test
`checks/known-bugs/W1207-a-restored-superusers-new-password-has-expired.py`, which is expected to fail.
