# One budget for the memory that clients cause

**Decision.** Whatever grows at a client's bidding keeps a charge on its connection's account, and all accounts draw
on one budget for the node. The statement that would exceed it fails with 53200.

**Problem.** With a cache of 128 MB, one `DO` took 8.4 GB through the details of its notices, `set_config` took
3 GB in 2 s, advisory locks 2.2 GB, one `RAISE` 3.2 GB, and a bulk insert under an `AFTER` trigger 2.8 GB. Queries
and values had a bound each for the process, and buffered writes had one only for each transaction.

**Options.** They were weighed by argument.

1. *A counting allocator,* which blames each allocation on the session that is being polled. Nothing can be
   forgotten. But much memory changes hands: a commit's buffers are freed by the applier, and pages and plans that
   one session makes are kept for all. A busy, innocent connection's count would drift upwards until it was refused.
   It would also tax every allocation of a payment.
2. *A limit for each kind of thing.* That is what there was. The limits add up to far more than a machine has,
   and multiply by the connections.
3. *Explicit charges on one budget,* each given back when it is dropped.

**Choice: 3.** Its weakness is that a new kind of growth is uncounted until someone charges it, and that the sizes
are estimates. Compiling was too varied to estimate, and is [measured instead](metered-compilation.md).

The first megabyte of an account is free, so that whoever fills the budget cannot make a payment fail. Operators
that can spill use only half of the budget, or a few sorts would starve the transactions, which cannot.
