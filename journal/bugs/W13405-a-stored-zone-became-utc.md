# W13405: the upgrade turned a stored time zone into UTC

Found by a model that tried to break the fix of W11602, which caused it.

## How it showed
A database had `TimeZone = 'localtime'`, which only a machine's files know. After the upgrade its sessions had UTC, and stored the same literal nine hours later.

## Cause
A stored setting that is not valid gives a warning at login, and is skipped.

## Fix
Such a login is refused, unless the client names a zone itself, or is a superuser, who must be able to fix the setting. `verify` names each table with times in such a database.
The upgrade does not choose a zone, since machines may differ in which is local.

## Test
`a_stored_zone_that_only_a_machine_had_is_named_and_refuses_logins`.
The new test was not run on the code before the fix. The finder's script failed there.
