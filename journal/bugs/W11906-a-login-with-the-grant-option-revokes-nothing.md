# If a managed login has `CONNECT` with the grant option, `import --finish` shuts nobody out

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "The pause revokes `CONNECT` from all but the database's owner".
- **Needs:** a login that is a member of the owner, and was also granted `CONNECT … WITH GRANT OPTION`.
- **Seen:** after the move an ordinary client connected to the source and read a balance of 100, which was 0 on Ledgerline.
  In one more run such a client drew from a sequence, and opening the source added grants in the login's name, which `login::problems` is written to refuse.
- **Control:** without the option, the client is refused.
- **Cause:** PostgreSQL runs `Admission::revoke` with the login as the grantor. Nothing checks its effect, since the guard's mark makes `is_closed` true anyway.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11906-a-login-with-the-grant-option-revokes-nothing.py) is expected to fail.
