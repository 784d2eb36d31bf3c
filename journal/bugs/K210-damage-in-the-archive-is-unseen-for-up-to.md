# Damage in the archive is unseen for up to a day, and for good in objects that only an old named snapshot needs

Found by a model that went through the project's own records.

## How it showed
Damage in the archive goes unseen for a day or more, and for ever in objects that only an old named snapshot needs. It was not tried again. The records are docs/operate/clones.md.

## A guess at the fix
scrub snapshots' objects.

## Status
Open, with no attempt at a fix. It has no test yet.
