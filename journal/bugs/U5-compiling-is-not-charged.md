# U5: parsing, planning and built-in functions were outside the budget

## How it showed
Sixty-four sessions that each sent a statement of 400 KB grew a node by 8.9 GB, with a budget of 4 GB. Thirty-two calls
of `repeat` did the same. Idle connections kept large unnamed statements for nothing.

## Cause
Each statement was bounded, but nothing added them up, and a value was charged only after it had been made.

## Fix
The allocator counts each thread's bytes (`memory/src/meter.rs`). A computation that never yields pays for its growth at
the checkpoints where it already looks for a cancel. The tree, plan or routine that it leaves behind carries a charge of
its measured size. The parser is in C and has no checkpoints, so it is charged beforehand, by its tokens. The threads'
caches outlive sessions, so they are bounded in bytes instead, and an entry's charge ends as it enters one. Estimating
in each place was rejected, since a short text can reach a large plan through views.

At first even `COMMIT`, `ROLLBACK` and `DEALLOCATE ALL` failed with `53200` once the budget was spent, since their trees
were charged too. What compiles to at most 64 KB may now overdraw the budget, by 16 MB in all. A prepared statement or a
cursor has a further charge that may not, so those cannot use the overdraft up.

A loop without a checkpoint still pays only when it ends, so one call can overshoot by a few times the largest value.
Stacks are not charged.

## Cost
One addition for each allocation and one comparison for each checkpoint, which was not measured. A very large statement
can now fail with `53200`, and a plan of over 2 MB is not shared.

## Test
`many_sessions_that_compile_huge_statements_at_once_fail_and_the_node_lives` in `resident_memory.rs`, and in `memory.rs`
`whatever_compiling_takes_fails_its_statement_and_is_given_back` and the two after it, and
`a_session_can_give_its_memory_back_when_the_budget_is_spent`.
