# Testing the mends of growth, room and sequences

A model read the mends of W5202, W5203, U59, W580, W6002, W6003, A5, W5201 and of parts of N143 and N153, and HAProxy's fallback, and tried them on real processes.

## Finds
| Bug | Kind | What goes wrong | Came with |
|---|---|---|---|
| [W6703](../bugs/W6703-a-refused-load-has-payments-refused-on-half-empty-disks.md) | promise | With very large segments, a refused load has payments refused on half empty disks | W580's fix |
| [W6700](../bugs/W6700-added-nodes-stay-nearly-empty-while-inserts-are-refused.md) | promise | With large segments, added nodes stay nearly empty and inserts stay refused | W6002's fix |
| [W6701](../bugs/W6701-a-promoted-session-shows-a-value-that-was-never-drawn.md) | wrong | A promoted session's `last_value` stays ahead | A5's fix |
| [W6702](../bugs/W6702-new-groups-on-nearly-full-disks-refuse-payments.md) | promise | New groups go to nearly full nodes, and payments are refused for a moment | A gap in W6002's fix |

## What held
- Groups of 1 to 4 MB grew to as many as 390, under 226 loads, 224 index builds and 247 commits of long values, beside 39,000 payments. There were 16 faults: killed writers, switchovers, lost zones and a stopped store. Nothing was lost or repeated, and `verify` passed.
- No sequence repeated in 30 switchovers and 12 restarts. With a node of 0.2.0 among the three, `last_value` still went back on replicas; without one it never did.
- Two fleets with a small disk in each zone settled, and no segment moved to and fro.
- Six storage nodes of 0.2.0 served a new writer through a refused load and growth to 104 groups.
- 28 reports that were one request ended well around five changes of writer. Six more ended when their own node stopped or stepped down. None of 1,368 sessions' temporary objects was left.
- The store was emptied three times during a takeover with three copies. Commits resumed within 3 s of the others' return.
- Seven cancels through HAProxy arrived, across a fallback, the replicas' return, a switchover and a paused writer.

## Leads
- A damaged map of free pages, and a voter that gets no log, were only read.
- A write that is larger than any disk's room makes every node count as crowded for 30 s. If it is retried, that may stop all evening out.
- Two rival claimants wait equally long before they put a store back, so the older may be first.
- `outwait_failover` moves the request's time of arrival, which parallel workers may share.
