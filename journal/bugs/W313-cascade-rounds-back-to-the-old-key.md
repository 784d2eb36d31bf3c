# W313: `ON UPDATE CASCADE` left an orphan in a narrower column

## How it showed
A parent's `numeric` key went from 1 to 1.04, and its child in a `numeric(4, 1)` column stayed at 1.0, with no parent. The same happened to
a `name`, and to a `varchar(n)` whose parent gained trailing spaces.

## Cause
The new key was rounded back to the old one as it was stored. The child's key then seemed unchanged, and so was not checked.

## Fix
If the child's column may round or cut the key, the cascade is followed by the search for children of the old key, as `SET DEFAULT` is.

## Cost
One more lookup for each such parent.

## Test
The schedule "a new key that is rounded back…" in `crates/server/tests/schedules/migrations.txt`.
