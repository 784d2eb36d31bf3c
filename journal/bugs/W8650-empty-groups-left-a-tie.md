# W8650: the empty groups that should end a tie left it

**Mended.** With a zone out, a slow voter's seat moved and left `b2` in every group. The same record added one empty group, which was on `b2` too.
When `b2` and the writer were then lost, the volume stayed shut until an operator came. No commit was lost.

**Cause.** Placement counts a learner as seated, and repair had just added one to end the tie. `untie` stopped once there were three empty groups, tied or not.
It was seen with stripes of one group.

**Mend.** `untie` adds up to three stripes until the voters are untied, and keeps them only if they free some node.
`commits_go_on_unaided_if_a_node_is_lost_as_a_seat_moves_while_a_zone_is_out` failed without this in timing 19.
