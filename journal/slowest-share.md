# The applier is the ceiling again

**Finding.** With a shorter turn for groups, the cluster makes about 550,000 payments a second, and the applier is in a round for 94% of the time. **The aim of 650,000 is missed, and nothing was changed.**
More threads and larger batches are both slower. One share takes two thirds of the planning.

## Method
A release build ran flat out for 22 s on a quiet machine with 32 EPYC cores, six storage nodes and two million riders. The settings took turns of a second within that one run, four or five times each.
`scripts/race.sh` and the timers are in 5289db69. The build that ran also had the first changes to the groups' turn.

| Threads beside the applier | Thousands a second | Rounds a second | Planning, ns for a payment | Of that, the slowest share | Appending and applying | All shares' planning |
|---|---|---|---|---|---|---|
| 5 | 550 | 342 | 1,051 | 640 | 696 | 4,171 |
| **7, as it is** | 550 | 342 | 983 | 628 | 712 | 4,490 |
| 11 | 495 | 282 | 1,002 | 763 | 830 | 5,482 |
| 15 | 444 | 222 | 1,109 | 916 | 954 | 7,243 |
| 7, with batches of at least 4 ms | 481 | 207 | 906 | 587 | 688 | 4,330 |

A round takes 1.7 µs for a payment, which allows 590,000 a second. With even shares on eight threads, planning would take 0.56 µs.
The clients had 8,192 calls in flight, so the last row is bound by their waits.

## What it says
- **The slowest of 19 shares has a seventh of all the planning,** and grows with the batch. A payment has seven rows, and one of them goes to the end of a table with rising keys. That end lies under one parent, and a share ends only between parents.
  So it is the likely share, but we did not record which it was.
- **Further threads slow each other.** The same work takes 60% longer on 15 than on 7. About 23 cores were busy, so they may share cores' halves with the event loops.
- The profile of the applier and its workers is flat. Copies of memory took under a tenth of one profile, half of it to make room for cells, and 22% of another.

**Wrong guess: that planning's 60% of the time left room for 650,000.** Appending and applying take another 40%, where the engine's bench had shown a fifth.

## What to try
[Later timings](slowest-to-apply.md) show that neither of these would gain much.

1. Divide the rows that go past a tree's last key among several shares, each of which fills new leaves, and join them in the parent.
2. Time appending apart from applying. The applier's thread encodes the whole batch, and could hand that to the leader's while it begins the next round.
