# A new group's empty panel was given to distant replicas

## How it showed
By reading. A new group has no counted voters until its creation is witnessed (R13). Its panel then has no voter that is not asked, so it passed for complete.
An empty panel confirms nothing, so no answer was stale. A replica that was given one closed its links for echoes, and its read waited for the next question or probe.

## Fix
A panel is complete only if it has voters.

## Test
`distant_replicas_are_spread_over_the_complete_panels_that_were_set_last`, in `crates/protocol/tests/rules/confirming.rs`.
