# Prefetching a call's keys

**Decision.** When a routine is called, the keys that follow from its parameters are worked out at once, and their
leaves are prefetched side by side, from memory or from storage.

**Problem.** A payment makes seven descents, one after another, and each is a chain of waits. With
everything cached they took 20% of the writer's SQL threads: a read from memory costs about 250 ns on
these machines. With a small cache, four leaves may come from storage in turn, 2 ms each between
machines, while the transaction holds its locks.

**Options.**

| | |
|---|---|
| Guess a key's slot from its parent's separators | Saves one or two of a page's five waits for memory, and none for storage. Not built. |
| Interleave the descents of several connections | A loop seldom has more than two requests at once at 60,000 a second. Not built. |
| **Work the keys out when a routine is called** (e4d2cbb) | Shares the waits for memory and for storage. |

A plan lists the keys that follow from its parameters alone: primary keys and index entries of
`VALUES` rows, and reads, updates and deletes by a whole key. A routine announces those of the
statements that ran in two of its last three calls, so a branch that is seldom taken reads no page in
vain. The engine takes up to twelve descents down in step, sends for leaves that are not cached, and
remembers the others by the rule that the applier's hints already use.

**Measured**, switched on and off in one cluster; cores used by the writer's SQL threads, one run of 3
to 5 s each, everything cached.

| Load | Off | On |
|---|---|---|
| 60,000/s, two replicas | 3.54 | 3.56 |
| 600 clients, about 130,000/s | 6.33 | 6.13 |
| 80,000/s, 15 replicas and look-ups | 5.61 | 5.07, 5.09 |
| The same on a rented machine | 6.18 | 5.54, 5.58 |

With a cache of 48 MB for 10 million riders and 64 clients, runs with it on and off in turn made
30,500, *28,500*, 29,000, *27,000*, 26,700, *24,300* and 24,200 a second as the data grew (off in
italics): about 4%, since over loopback a miss takes only 0.3 ms. It has not been timed between machines.

**Wrong guess.** That it would save a tenth everywhere. Three of the seven keys were in the
processor's cache already, and making the keys twice gives some of the gain back.

**Limit.** Keys that come from an earlier statement's result, and foreign keys' parents, are not announced at the call.
On cold data [their own statements foresee them](foreseeing-keys.md).
