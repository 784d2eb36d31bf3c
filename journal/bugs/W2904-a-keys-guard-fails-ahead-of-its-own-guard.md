# W2904: a key's guard fails ahead of its own guard

Found by a model testing the fixes of guards and slots.

## How it showed
`p LEFT JOIN c ON c.copy::text = p.ref AND p.ref::int > 5 AND c.id = p.id + 6` failed with `22P02` on a row with no partner. 0.2.0 and PostgreSQL answer. No release has it.

## Cause
The fix of Z4 copied the second condition into the key `p.id + 6`, which is computed for every row of `p`.

## Fix
`guard_operand` copies a trial of the guard. A guard with a call or a subquery has none, and is reached only if the operand would fail. That also spares its second call for each row.
If the operand has a call too, such a guard is still tested ahead of earlier conditions on the other table.

## Test
`guards::the_guard_of_a_key_does_not_fail_ahead_of_its_own_guard`.
