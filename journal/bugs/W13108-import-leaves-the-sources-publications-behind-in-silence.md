# `import` leaves the source's publications behind in silence

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 160, it "names what it does not carry".
- **Steps:** the source publishes an outbox. After the move its consumer gets a slot, before any client writes.
- **Seen:** no call names the publication. The consumer gets `42704`, and once the publication is made again its stream has 1 of 11 events, with no error.
- **Control:** the publication is made before the move. **How often:** 3 of 3.
- **Cause:** `dump` in `import/schema.rs` passes `--no-publications --no-subscriptions`, and nothing lists what that leaves out.

## Fix
The copy and `--finish` name each publication, slot and subscription that Ledgerline lacks. Carrying publications was weighed and dropped: Ledgerline refuses row filters, and a script that makes its publication there would then fail.

## Test
`words_that_searches_would_miss_are_refused_and_what_stays_behind_is_named` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
