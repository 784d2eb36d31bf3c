# The clock group: tried, and not built

**Decision.** After a power cut with a machine that stays off, recovery still waits for `vouch`. A rule that would open nearly all
such cuts unaided was tried in the simulator, and left out because it loses a commit in a history that is safe today.
The trial is commit ad7d03e3, on 24123688. `RULE=clock` and `RULE=recovery` choose the rule there.

**Problem.** With 1,000 machines, about 99% of total power cuts leave some machine off, and each then [needs an operator](silent-nodes.md).

## No rule opens for free
Take a power cut after which the machines S stay off, and suppose that some rule opens. Now build a second history from it. Copy every
disk and the metadata store, start everything, let repair give S a copy of each group that a commit touches, and commit. Then stop,
restore the copies everywhere but on S, and leave S off. All that answers is the same in both histories, so the rule opens the second without
its commit. Today's rule waits there, and S still has the commit.

Seals, peers' records, replicas and positions recorded ahead do not help, since all of them are in the copy. Only a witness that is
never restored escapes. The archive is one, but it is two seconds behind.

## The rule that was tried
[Silent nodes](silent-nodes.md) rejected padding every batch with a slice for some fixed group. That was a wrong guess: every batch already writes the clock
page, and a batch is kept only whole. So that page's group, the *clock group*, already lists every batch that can be kept.

If all six voters of the clock group answer with today's votes, any other group needs only three. Recovery still waits if it sees the batch after
the cut, and that batch lacks slices only in groups that are short of today's votes. For that a batch's header lists its groups. Commits pay nothing more.

| In the simulator | Today | Clock group | Believe any three that nothing contradicts |
|---|---|---|---|
| Power cuts under load that open unaided, with one of 99 nodes off | 0 of 30 | 94 of 100 | 8 of 8 |
| The same with five of 999 nodes off, and 400 groups | Not run | 58 of 60 | Not run |
| Cuts with restored disks that lose a commit, of 367 that lose none today | | 0 | 90 |
| Scenarios that newly lose commits or serve old data, of 275 | | 0 | 14 |

All eight waits had a node of the clock group off. If each machine stays off with a chance of 0.5%, that happens in 3% of cuts, whatever the fleet's size.
A first version did not ask for all six of the clock group, and `two_old_disks_do_not_confirm_old_metadata` caught it.

## Why it is not built
It gives up this history: the metadata store is restored across a change of the clock group's voters, three or more of that group's disks are
restored with it, and no other witness or archive answers. That bound is only argued, and has had no model check. A fault may cost time and never a right
answer (P6), so a wait that an operator can end is the better side of this trade.

Anyone who takes it up again needs every batch to keep a slice in one fixed group, so moving the time out of the clock page would close this door.
