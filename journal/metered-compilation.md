# Measuring what compilation allocates

**Decision.** The allocator counts each thread's bytes. A computation that never yields, such as binding, planning
or a built-in function, pays the node's budget for its growth at the checkpoints where it already looks for a cancel.
What it leaves behind stays charged at its measured size. Only the C parser and the catalog are estimated.

## The problem
[Each statement was bounded](bounded-statements.md), but nothing added them up. We sent 64 sessions a statement of
400 KB each, and stopped the node when it had grown by 8.9 GB, with a budget of 4 GB. Thirty-two calls of
`repeat('x', 250000000)` did the same, because a value was charged only after it had been made.

## The options
1. **Estimate in each place,** as [the rest of the budget does](client-memory.md). Prepared statements were charged
   so. But the binder, the planner, the PL/pgSQL compiler and each function allocate in their own ways, and a short
   text can reach a large plan through views.
2. **Let few large statements compile at once.** That bounds the peak, but not what is kept, and one slow statement
   would make the others wait.
3. **Count in the allocator.** We had rejected that for a whole session, because memory changes hands between tasks.
   It does not within a computation that never yields, so there the difference in one thread's count is exact. We
   chose this. It adds one addition to each allocation, and one comparison to each checkpoint. A computation that
   stays under 256 KB never touches the budget.

## The parser
It allocates with `malloc` and has no checkpoints, so it is charged beforehand. A comment of ours said that a tree
takes up to 500 bytes for a token. That is true only of constants. Each row is a list of 200,000 items, on a new node:

| Item | Growth of resident memory | For each token |
|---|---:|---:|
| `,1` | 183 MB | 480 bytes |
| `,a` | 641 MB | 1,680 bytes |
| `,-a` | 1,277 MB | 2,230 bytes |
| `,f()` | 669 MB | 880 bytes |
| `,a.*` | 643 MB | 840 bytes |

So a constant, a comma or a closing bracket is charged 500 bytes, and any other token 3,000. A literal of 50 MB took
345 MB, and scanning alone took 96 bytes a token.

## What is kept
A tree, a plan or a routine carries its own charge, so nested `EXECUTE`s and the unnamed statement need no code of
their own. The threads' caches outlive sessions, so they are bounded in bytes instead, and an entry's charge ends as it
enters one. A replica cannot refuse to load the catalog, so the writer refuses the commit that would take it past a
quarter of the budget. Our first estimate used the stored length of each object, and a test showed that to be wrong:
objects are stored compressed.

## The result
These ran with a budget of 512 MB, and with the allocator told to return free memory at once.

| Load | Before | Now |
|---|---|---|
| 64 statements of 400 KB | Over 8.9 GB | 864 MB; 63 fail with 53200 |
| 32 texts of 250 MB | Over 8.9 GB | 845 MB; all fail with 53200 |

The "before" column had a budget of 4 GB, which that memory did not draw on.

Some seventy statements written by hand then showed which loops had no checkpoint. `jsonb_pretty` of a 4 MB document
took 3.1 GB, and `to_char`, `to_timestamp`, `regclass`, `search_path` and `to_json` took about 1 GB each. None of the
statements overflowed a stack.

## What is not covered
- A loop without a checkpoint pays only when it ends, so one call can still overshoot by a few times the largest value.
- Stacks are not charged. A trigger that recursed to the limit grew the node by 71 MB.
- A value's text is charged after it has been written for the client, and writing it cannot be cancelled. An array of
  4,000 numbers of 131,000 digits was still being written after 20 s.
- The allocator keeps what it has been given, so resident memory does not fall when the budget's use does.
