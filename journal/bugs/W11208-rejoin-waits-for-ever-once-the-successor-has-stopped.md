# W11208: `rejoin` waits for ever once the successor has moved on

## How it showed
A model testing standby regions moved from west to east, and on to north, before west had rejoined. `rejoin` on west then only ever said to run it again.

## Cause
It looked for east's promotion in east's latest standing, which has it only while east writes.

## Fix
It walks back through the standings in east's archive, and jumps over each stretch in which east followed.

## Test
`an_old_region_rejoins_a_successor_that_has_moved_on`, in `crates/sim/tests/regions/times.rs`.
