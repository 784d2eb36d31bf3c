# The checks of the mended code

All ran on one machine with 32 cores, most of them under a load of 50 to 150. The product at 733a03a0 differs from that at 647a4c61 by the fixes of W7100 and W7200 to W7202.
After that only D103's fix in `deploy/haproxy.cfg` was undone.

| Check | At | Outcome |
|---|---|---|
| `make check-promises`, seeds 724540351 and 350954730 | 647a4c61 | 134 passed, one met W211, and `one-address` failed. D103's fix caused that, and was undone. It then passed on that seed |
| 5,000 fresh seeds: 3,000 from 52,000,000, 1,000 with an archive from 1,052,000,000, 700 with a consumer from 952,000,000, 300 with columns from 372,000,000 | 647a4c61 | All passed, with 11,252 failovers |
| `.ci/run`, from a clean clone | 647a4c61, 733a03a0 | Passed, in 42 and 33 minutes |
| A record of requests: `record.py --seed 8802 --seconds 240 --stores 9 --etcd --faults plain,etcd,zone-and-node` | 733a03a0 | Passed |
| The upgrade from 0.2.0 under load and faults: `from_release.py --seed 8801` | 733a03a0 | Passed, with 9,359 transfers |
| The 210 scripts of the bugs that 0.2.0 was known to have | 733a03a0 | 208 pass. Those of N115 and N137, which are open, fail |
| The 109 scripts of the bugs that were mended before 0.2.0 | 733a03a0 | 104 pass, V6 is open, and V2, V13 and D13 cannot judge. X15 failed: on a loaded machine a commit waited 23.5 s behind a crowd, which fits W180. In two further runs it waited 6 s, and on 6d2c737b 6 and 10 |
| The 50 planted bugs that seeds hunt | e65d434b | 47 were caught. The other three are below |

[Upgrades from 0.1.0](testing/upgrades-to-the-mended-code.md) and [the long run for N170](testing/record-with-a-long-run.md) were at 6d2c737b.

## Three planted bugs escaped 4,000 seeds

| Patch | Why | Now |
|---|---|---|
| 28, three witnesses suffice | The fault always makes a successor, whose check of its fence also wants four. Eight scenarios did fail with it | It weakens both, and four of 114 seeds fail |
| 30, a flush passes the filters | A flush steps them first, so the removed line had nothing left to do | It removes both, and three of 109 seeds fail |
| 38, a second update forgets the first's columns | By reading: a reader looks at each of a commit's writes, and since N105 no transaction passes over its own | Deleted |

The first two guards are older than 0.2.0. No second reader has checked these three changes. Patch 46 failed only two of 4,000 seeds.

## Four scripts that could no longer judge (K104)
These ran once, at 6d2c737b, and were not kept. Each bug has a test in the suites.

| Bug | Change to its script | Outcome |
|---|---|---|
| V2 | A zone is replaced, and then a node, since both at once is now a tie | The old metadata opened nothing |
| V13 | One of the stopped nodes is declared lost, to end the tie | The rebuild refused, and named the missing disk |
| O5 | None: it now ends | No folder was split |
| D13 | It stops filling after 45 s | Room came back, but the disks had reached only a third, so this shows little |
