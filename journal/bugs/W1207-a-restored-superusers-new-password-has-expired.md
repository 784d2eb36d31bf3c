# W1207: a restored superuser's new password has the old one's expiry

Found by a model testing the operator's tools.

## How it showed
**Promise:** P213, P208, P206. **Needs:** plain use: passwords that are rotated with `VALID UNTIL`.
**Shows:** `restore` and `restore --read-only` exit with 0, and neither's DSN can log in (3 of 3). Another superuser's password of that time is needed. **Control:** it has not yet expired.

## Cause
`adopt_superuser` (`catalog/src/store.rs`) and `Authenticator::secret` (`server/src/login.rs`) replaced only the verifier.

## Fix
A whole restore clears that role's `VALID UNTIL`, even if the password stays the same. A read-only node does not apply it to the password that it overrides.

## Test
`the_superusers_new_password_does_not_end_with_the_old_one` in `crates/ledgerline/tests/cluster/restored.rs`.
