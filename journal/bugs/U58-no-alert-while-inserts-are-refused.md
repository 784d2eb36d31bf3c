# U58: no alert fired while inserts were refused for lack of room

## How it showed
Inserts and updates are refused once enough disks have less free than their reserve. No alert had to fire then.

## Cause
`DiskFull` looked only for a disk that was quite full, or that was filling. The refusals keep a disk from being either.

## Fix
The alert also fires for a disk that has less free than `ledgerline_storage_reserve_bytes`.

## Test
"A disk is reported once it is so nearly full that inserts may be refused", in `deploy/tests/alerts.yml`.
