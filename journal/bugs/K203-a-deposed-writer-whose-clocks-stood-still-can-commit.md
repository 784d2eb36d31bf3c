# A deposed writer whose clocks stood still can commit again, through a restarted node whose cloned disk served its successor

Found by a model that went through the project's own records.

## How it showed
A deposed writer whose clocks stood still, or that reads a cloned store, can commit again through a restarted node whose clone served its successor. It was not tried again. The records are journal/restarted-disks.md.

## A guess at the fix
9a91fd62, kept only in history, at the price of more `vouch`. A paused node still loses.

## Status
Open, with no attempt at a fix. It has no test yet.
