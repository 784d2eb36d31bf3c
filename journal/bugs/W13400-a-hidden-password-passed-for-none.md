# A login with a hidden password passed for another server's login with none

Found by a model that tried to break the fixes of `import`, before their release.

## How it showed
Two sources' logins of one name still became one role, if the first had no password.

## Cause
The fix of W11908 took a hidden password and a missing one for the same.

## Fix
They are told apart.

## Test
The finder's script, and [W11908's](W11908-two-sources-logins-became-one-role.md) test.
