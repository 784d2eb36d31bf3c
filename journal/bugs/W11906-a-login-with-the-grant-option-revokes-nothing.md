# If a managed login has `CONNECT` with the grant option, `import --finish` shuts nobody out

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "The pause revokes `CONNECT` from all but the database's owner".
- **Needs:** a login that is a member of the owner, and was also granted `CONNECT … WITH GRANT OPTION`.
- **Seen:** after the move an ordinary client connected to the source and read a balance of 100, which was 0 on Ledgerline.
  In one more run such a client drew from a sequence, and opening the source added grants in the login's name, which `login::problems` is written to refuse.
- **Control:** without the option, the client is refused.
- **Cause:** PostgreSQL runs `Admission::revoke` with the login as the grantor. Nothing checks its effect, since the guard's mark makes `is_closed` true anyway.

## Fix
The grants are revoked and restored as the database's owner. The transaction that closes the source also checks that it is closed, as [each step now does](../import-steps-check-themselves.md).

## Test
`clients_are_shut_out_by_a_login_with_the_grant_option_and_let_in_without_the_guards_note` in `crates/ledgerline/tests/cluster/replication/import_managed.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
