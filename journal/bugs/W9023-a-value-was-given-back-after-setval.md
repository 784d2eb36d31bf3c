# W9023: a value could be given back to a sequence that had been set since

## How it showed
It was found by reading. A group draws 5. Another session runs `setval(…, 4)`, and draws 5. The group's call is then undone and gives its 5 back,
so a third session gets 5 too, although both of them drew after the `setval`. It was never released.

## Cause
A sequence took a value back if it was the newest, whoever had drawn that.

## Fix
Each value is given back with the last commit that its transaction had seen when it drew it. That must include the commit that last set the sequence.

## Test
`a_value_from_before_the_counter_was_set_is_not_taken_back`, in `crates/engine/src/transaction/counters.rs`.
