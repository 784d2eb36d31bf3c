# The cache's default size, and one that is too small

**Decision.** A database node takes up to half of its machine's memory as cache. While inner pages are being missed, an apply worker first sends for all of its rows' parents together.
`status` reports a node that has read 100 inner pages a second into a full cache for ten seconds.

**Problem.** At 4 TB the inner pages take about 9 GB, and the default was 2 GB. In the engine's bench a cache too small for them nearly stopped the writer.
Workers read missing parents one after another, so rounds grew longer, and lost more parents before their turn.

    cargo bench -p ledgerline-engine --bench transfers -- 300000 50 4 CACHE_MB 20000

These are three periods of one run each, side by side. The build was `quick`, and the machine had seven times as much work as cores, so trust only the ratios.

| Cache | Payments a second, with parents read one by one | Read together |
|---|---|---|
| 40 MB | 3,207; 6,028; 2,917 | 7,755; 4,042; 8,217 |
| 16 MB | 139; 2,592; 0 | 4,221; 3,995; 2,743 |

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| When to send for parents | For four rounds after an inner page was missed | Always, which costs a descent for each row where all fits |
| How much memory | Half of the machine or of its control group, and less if clients may hold the rest | Two thirds, as `up` shares out: the clients' budget is kept only by estimates |
| A node on loopback | At most 2 GB, as it shares its machine with an unknown number of others | The same half |
| What a small cache does to health | Nothing: it is listed, and the cluster stays healthy | Degraded, which would hold up whatever waits for health, the restart that mends it included |

The thresholds of the report are a judgement, and were not tuned. Pages above the parents are still read one by one.
