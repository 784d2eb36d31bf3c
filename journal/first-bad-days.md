# The bad day on separate machines

**Questions.** One machine has no limit on packets, and its nodes share their cores and one disk, so it cannot answer these.
1. On a new ledger, how far is a commit through gateways from the floor now, at 60,000 and at 150,000 a second, and what do 100,000 look-ups beside it wait?
2. On an aged ledger with random keys, do 60,000 payments and 100,000 look-ups a second keep up, and what does each fault of the bad day cost?

The smallest cluster that can say has 24 storage machines, so that a zone has enough left after two of its nodes have failed.
