# S11: a GIN search's terms are not charged, so a few searches take six times the memory budget

Found by a model testing the newer SQL features.

## How it showed
**Promise:** docs/sql-limits.md: "A node has one budget for all its clients, `client_memory_mb`." **Needs:** plain use, with very large arrays.
**Shows:** with a budget of 256 MB, eight sessions each test a table of three rows with eight conditions `a && w`, where `w` has 600,000 numbers. The writer's peak memory grows by 1,443 to 1,867 MB (3 of 3). It was not driven on to a crash. **Control:** no index; it grows by 257 MB.

## Cause
crates/sql/src/exec/scan/gin.rs, `Candidates::open`, builds every condition's `Search` (crates/value/src/gin.rs, `Key::search`), an allocation for each term, and charges only for cursors. `encode_terms` in crates/sql/src/exec/modify/index/gin.rs seems to do the same for writes.

## Fix
Each condition's terms were charged only while they were being made. They now stay charged until the index has been searched.
A write's terms were already charged while they are made, and what is kept of them is packed.

## Test
`small_budget::the_terms_of_all_of_a_gin_searchs_conditions_are_charged`.
