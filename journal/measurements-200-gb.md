# A ledger of 200 GB on separate machines

**Question.** One machine holds an aged ledger of 5 GB, and its fifteen replicas take cores from the writer. So it cannot say whether, with a machine for each node and 200 GB of pages:

1. plain clients' 60,000 payments a second keep a p99 of 20 ms for 30 minutes, beside 100,000 look-ups a second at 10 ms on 15 replicas;
2. layers and storage's memory, which were [still rising after 14 minutes](fourteen-minutes.md), level off;
3. the p99 stays within 1.5 times through the loss of a zone.

The machines have 32 GiB of disk each, so none can hold this ledger's archive, and the run has none.
