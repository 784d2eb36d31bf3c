# A standby region that was away for days may never catch up

Found by a model that went through the project's own records.

## How it showed
A standby region that was away for days may never catch up, and one whose source begins a new timeline must be restored again. It was not tried again. The records are journal/standby-region.md.

## A guess at the fix
merge small batches; follow a shared prefix.

## Status
Open, with no attempt at a fix. It has no test yet.
