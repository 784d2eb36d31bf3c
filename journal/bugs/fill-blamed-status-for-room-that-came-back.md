# The promise checker blamed `status` when room had come back

## How it showed
`nearly-full-delete` failed once with `status-lies`: "inserts are refused, but `short_of_room` is false".

## Cause
`Squeeze.fill` stopped inserting after six seconds of refusals, and only then gave `status` five seconds to report them. Merges give room back at any time.
In that run the last insert was refused at 142.4 s. All five samples of `status` from 137.3 s to 142.2 s reported the refusals. From 143.2 s to 148.0 s no more than
two disks were nearly full, so four copies had room, and `status` was right to report none.

## Fix
`fill` goes on inserting during the five seconds, and starts again if a row goes in. It still ends only when `status` has reported the refusals, or with `status-lies`.

## Cost
Filling can take longer.

## Test
`checks/promises/test_room.py`.
