# A role cannot log in with a password that has certain Unicode characters

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** 63. crates/catalog/src/password.rs means to prepare a password as libpq does.
- **Needs:** `PASSWORD '…'` with a character that Unicode 3.2 lacks or SASLprep forbids, and that NFKC turns into an allowed one, such as `ᵗ` or U+0340.
- **Shows:** PostgreSQL lets in four of four such passwords, and Ledgerline none. 2 of 2.
- **Control:** `pässwörd`, `ﬁsh½` and an emoji work.
- **Cause:** `ScramVerifier::derive` uses the `stringprep` crate, which makes the tests of RFC 4013 after normalizing. libpq behaves as if it made them before, and so hashes the raw bytes.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11606-a-role-cannot-log-in-with-its-own-password.py) is expected to fail.
