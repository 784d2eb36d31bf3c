# N106: Slots survive a site that is put back

Found by a model reading the project's records.

## How it showed
Slots survive a site that is put back. A consumer that has commits which the volume now lacks is refused only if it names a position outside the history. Otherwise it goes on, and differs from the volume unnoticed.
Recorded: the last line of `docs/replication.md`; `journal/change-log.md`, where a trial showed it. Cure: "drop its slots yourself".

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N106-slots-survive-a-site-that-is-put-back.py`, which is expected to fail.
