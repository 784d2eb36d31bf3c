# X6: a dropped role's session could break `pg_dump` for good

## How it showed
A role was dropped while it was connected, and its session then ran `ALTER DEFAULT PRIVILEGES` or created something. From then on `pg_dump`
failed with "role with OID 16384 does not exist", and no statement could remove the entry.

## Cause
The session's roles were used as owners and grantees without being looked up.

## Fix
`Context::save` fails with `42704` if the object refers to the session's current or original role, and that no longer exists. An entry
that was stored earlier stays.

## Test
The schedule about a dropped role in `crates/server/tests/schedules/built_in_names.txt`.
