# Epoch, history, membership and marks are one value

**Decision.** The epoch, the history, the membership and the marks are stored as one value, so a compare-and-swap of
a single key covers them all.

**Problem.** The design asks a claim to read history, membership and marks "in the same step", and
every later write to be conditional on the epoch *and* on the version that it replaces. Two of the
traps in `recovery-protocol.md` come from getting that slightly wrong.

**Options.** Reasoned, not measured.
1. *A key for each group and node, and multi-key transactions.* Writes are small. But both backends
   need transactions, etcd limits one to 128 operations by default while a repair storm changes
   hundreds of groups at once, and each write of unknown outcome needs an argument of its own.
2. *One value.* The interface is a single-key compare-and-swap. A write of unknown outcome is
   repeated, same value over the same version, until a read shows that it landed or that the epoch
   is gone. The price is rewriting some tens of kilobytes about once a second, and one write at a
   time.

**Choice: 2.** All of a review's changes go in one write, so a storm is not slowed by it. It stops
working near etcd's 1.5 MB limit on a value, at roughly 15,000 groups (a segment takes about 14
bytes): 150 TB at 10 GB a group.

Storage nodes write only their own registration, so a thousand of them starting at once do not
contend.
