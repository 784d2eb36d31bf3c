# A leader that had enrolled a tenth node believed restarts for too long

## How it showed
By reading. A leader doubts proven restarts once it has been out of touch for as long as a successor needs to replace a voter (R9).
That is 2 s with up to nine nodes, and [1 s with more](../losing-the-writers-zone.md). If its write of a tenth node landed but the answer was lost, it kept the 2 s, and its successor took 1 s.
No commit was lost. That would also take an old disk that fits its local mark, and a store that has forgotten the successor.

## Fix
The limit is set when a layout is proposed, to the shorter of the two that a successor could find.

A fleet can still pass nine nodes under one successor, and then have another, all within those 2 s. The first leader cannot know of that.
Like a clock that stands still, it weakens a precaution on which nothing within the failure model rests.

## Test
`a_leader_that_has_proposed_a_tenth_node_counts_on_a_successor_who_finds_it`, in `crates/protocol/tests/rules/witnessing.rs`.
