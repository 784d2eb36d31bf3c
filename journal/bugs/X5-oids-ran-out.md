# X5: the OIDs ran out for good

## How it showed
One `ALTER DEFAULT PRIVILEGES` with long lists of roles and schemas used up the OIDs in 90 s. From then on every
`CREATE` failed with 54000, also after a restart. A hundred temporary tables a second would do the same in half a year.

## Cause
The counter has 32 bits, and no OID was used twice. That statement drew one for each pair, even if it stored nothing.

## Fix
The statement draws an OID only for an entry that it stores.

The counter goes round, and passes over the OIDs that the newest catalog uses (`sql/src/catalog/oids.rs`). A volume
whose counter had run out goes round at its next `CREATE`. The catalog's header counts the laps, so that a new writer
knows which of two positions is the later. Three things had relied on an OID never coming again:

- An open transaction's new OIDs are in no committed catalog. It fails with 40001 at its commit if the counter has
  moved a quarter of a lap since its first draw.
- An old snapshot takes owners and grants from the newest catalog, by OID. It fails with 40001 if the counter has since
  passed one of its objects, and the newest object with that OID differs.
- DDL inside other DDL told new objects by their higher OIDs. It now looks in the catalog that the outer one began with.

## Cost
The header has a new field, which is stored only after the first lap. Older builds cannot read the catalog from then on.
After a lap, foreign keys are no longer sure to be checked in the order in which they were made.
Sessions also kept roles and sequences by OID, which is mended under W120.

## Test
`crates/server/tests/server/oids.rs`.
