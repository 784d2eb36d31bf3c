# Recovery and membership: what the papers leave open

**Problem.** Aurora's papers give the quorums and the idea of a cut. They do not say how to tell an
idle group from a lost slice, how rival recoverers are ordered, or what a wiped disk may say. Their
membership change needs four of the old six, which a zone plus a node does not leave. Their 3-of-4
fallback would break promise P2.

**Choice.** An outside compare-and-swap store orders epochs, cuts and membership; only the epoch's
holder changes them. Electing through the storage nodes was rejected on paper: two sets of three
need not meet, and a set of four is not there after a zone plus a node.

**Check** (2027-01-01). The first draft of docs/design.md was attacked by hand and in a throwaway model
with real quorums, 2–3 groups and up to 7 epochs. The draft was wrong or unclear in these ways, all
now mended there. Each deserves a test in the real system.

| Trap | Failing runs |
|---|---|
| A node fenced before the cut exists sees no newer epoch, keeps an annulled slice, and folds it | 458 of 50,000 |
| A fenced node's acknowledgment reaches the old writer through a relay | 7,304 of 50,000 |
| A batch is wholly lost, and the one after it is taken as "next" | 263 of 50,000 |
| The cut is announced as durable while copying, and a later recovery trusts it | 641 of 50,000 |
| An empty newcomer votes during recovery | 341 of 50,000 |
| The only copy of a kept batch dies during copying, and recovery waits for ever | 33 of 50,000 |
| A claimant dies before fencing; the old writer lives on but can record nothing | 147 of 50,000 |
| A hole lies below what every peer has folded, and is never filled | 14,632 of 50,000 |
| An unrecorded newcomer helps confirm a deposed writer's epoch to a replica | 3 of 50,000 |
| A timed-out metadata write lands after a later one, and recovery fences the wrong set | 81 a million |
| A disk rolled back by less than its mark's age is among the first three to reply | 94 a million |
| Rebuilding a lost zone as 3+3 lets a zone plus a node hold all four copies | by hand |
| A promoted replica keeps a cache that is behind the cut, and overwrites commits | by hand |
| A rolled-back node fills holes, grows past its mark, and passes the check | by hand |
| Torn tails count as damage, so a fleet-wide power cut leaves no voters | by hand |
| A commit is refused after others have read it; a rollback answers before what it saw is durable | by hand |
| A successor serves reads while the old writer's lease still runs | by hand |

With the mends, 3,000,000 random runs (7.7 million recoveries, 7.3 million replacements) broke no
rule and always made progress after healing. Rollbacks inside the mark's age were run apart: none
failed in a million with the fourth reply of R9. Ten planted bugs were all caught, three of them
fewer than ten times in 50,000, so rarer bugs may remain. The search was random, not exhaustive. It
left out the engine, leases, page reads, floors, zones and journals shared by many segments.

**Cost.** After a zone, a node, the writer *and* a restart of a survivor, recovery waits for an
operator. We chose that over a small chance of cutting an acknowledged commit.
