# N119: Memory outside the budgets

Found by a model reading the project's records.

## How it showed
Memory outside the budgets. A large `DELETE` on budgets of 16 and 64 MB grew the writer by 301 MB, against 216 in 0.1.0. The applier's history, the catalog and stacks are not charged, so a machine that is sized by the budgets could run out.
Recorded: `journal/outside-checks.md`, `docs/sql-limits.md`. Cure: 2612aa30 shrank the feed's share.

## Cause
Nearly half of the growth is freed memory that the allocator keeps (`crates/ledgerline/src/allocator.rs`). The rest has not been traced.

## Fix
None yet. Having the allocator give memory back was tried, and was not enough for the script's 96 MB. One run of each:

| Allocator | The writer's growth, MB |
|---|---|
| As shipped | 235 |
| `MIMALLOC_PURGE_DELAY=0` | 134 |
| That and `MIMALLOC_ALLOW_THP=0` | 109 |

## Test
`checks/known-bugs/N119-a-large-delete-outgrows-the-budgets.py`, which is expected to fail.
