# W11602: time zones came from each machine

Found by a model that compared what the code assumes of its libraries with what they do.

## How it showed
The writer's machine had `tzdata` 2025b and a replica's had 2026f. They put one payment on different days in Vancouver. The replica's index search missed
the row, and after a switchover a unique index on the local day admitted it again.

## Cause
The `value` crate asked `jiff` for its bundled rules only, and then used `jiff`'s global database. Two other crates took `jiff` with its default features. Cargo unites features,
so the global database read the machine's files first. The crate's own test passed, since with no file to open the library fell back on the bundle.

## Fix
`value/src/datetime/zone.rs` names the bundled database, which no feature changes. The image no longer installs `tzdata`. There is no `pg_timezone_names` to fix: it gets `0A000`.

That changes results, so `FUNCTIONS_VERSION` is 2. Migration 5 compares with its table each index that has `AT TIME ZONE`, has a literal that could name a zone,
or calls a user's function, and rebuilds it if they differ. [How that works during a rolling upgrade](../checking-indexes-during-a-rolling-upgrade.md).
Generated columns, checks and partition keys that were computed under other rules are not rewritten. `verify` computes each again, and names the rows.

## Test
`zones_are_found_while_no_file_can_be_opened` refuses the names that only a machine has. `crates/server/tests/server/earlier_zones.rs` crosses four ways to reach a zone
with a failback to 0.3.0. Neither was run on the old code, where the finder's script failed.
