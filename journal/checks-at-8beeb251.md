# The checks of 8beeb251

A model that had written none of the product ran these on a release build. The machine's load average was 80 to 240 throughout.

**Result.** No commit was lost. There was one wrong answer, [W9850](bugs/W9850-a-grouped-call-keeps-a-revoked-right.md). Five checks were themselves at fault, and are changed.
The model that changed them wrote this, and [another has read them since](reviewed-tests.md#the-checks-that-were-changed-at-8beeb251).

| Check | Result |
|---|---|
| The scenarios of `make check-promises` | 84 of the 131 ran, for lack of cores. 82 passed, `old-metadata-three` met W211, and `restores-power` failed through the check's own fault. The five without local marks passed. The other 47 are all networked |
| The record: plain; with a gateway; twice with a gateway, groups and a standby | All four passed. The doctor ran on one of the last two, and caught 50 of 50 |
| The rolling upgrade from 9a1d0d8e | Passed |
| The same from 24123688 | Failed at its last step, through the check's own fault. It then passed with the same seed |
| The upgrade of a killed cluster, from f064343c and from 24123688 | Passed |
| `roll.py`, to a build whose messages differ | It read the nodes' versions too soon. It then passed, at 300 payments a second in place of 5,000, since the second build was not optimised |
| The planted bugs | Every patch still applies. Of the 58 that seeds should find, ten were tried. 85, 87, 91, 92 and 95 to 98 were caught. **86 was not, in over 500 seeds.** 81 was stopped after 90 s |
| 340 new crowds of grouped calls | Four showed W9850, four a fault of the test, and three had a failover |

The earlier releases were built from their commits without full optimisation. The move of the checks' addresses to 10.66 is sound: each use is in a network namespace that has no way out.

**Planted bug 86** needs a boundary between shares that lies inside a tree. Boundaries are those of leaves' parents, so the tree must have three levels, and we guess that few seeds grow one.
If so, the simulator seldom divides a tree among workers. The engine's `rounds_that_are_cut_between_changing_parents_lose_no_row` [does catch it](testing/stand-ins-slots-and-silent-replicas.md).

## The crowd's failovers
The test now prints the nodes' logs. All three failovers were the same: the writer had waited for a core for 71 to 87% of the time, its replica had not, and it handed over, as it should.
The two earlier ones left no logs, but came at a like rate and load. The test now excuses only a handover that the writer's log puts down to that, as seldom as it excused any before.
It also counts a second failover in a history that has a planned one.

## Checks that were changed
| Change | Why | What it still demands |
|---|---|---|
| A generated loop adds 1,000 for a null amount | A null reset the sum, so the result depended on the order of rows, which is open. Two of the four histories failed again alone, and passed with the change. The other two did not recur | The same rows are read, and a null still shows |
| `from_release.py` lets old nodes refuse to start on an upgraded volume | After a reboot the metadata has `is_unproven`, which old nodes cannot read. That is a safe refusal, though they call the value malformed | That one message, and no client gets in for the whole wait |
| A storm gives `declare-lost` for a disk that it has emptied | `restores-power` drew a power cut of three machines just after it, and [that waits](../docs/guarantees.md#where-it-waits) for the word. With the same seed it met the same wait, and then lost nothing | The same deadline. A power cut must have followed, and `status` must name that disk and that reason |
| `roll.py` waits until all nodes send this build's messages | New nodes learn the cluster's version a moment after they start | The version must now be the one that `--version` gives |
| `planted/run` fails on a hunt with no verdict | It took a killed simulator for a catch | More |

Two tests that [had got weaker](reviewed-tests.md#a-second-reading-after-the-merge) are tightened. Oids from an outer row are keys in the test again. A function's keys must be foreseen in three of twelve rounds, and not one, which is still less than at the first try.

## A second reading of three fixes
| Fix | Verdict |
|---|---|
| A search path's text is apart from its meaning | Sound. Everything that is shared is keyed by the whole scope, and only a bound portal looks at the meaning alone. Six sessions made 9,698 calls of definers among changes of path, role, rights and temporary tables. All equalled a model, and about 3,800 were grouped |
| A statement rests for connections whose calls never leave | Sound, by reading and by its test. A refused request is taken back whole, and runs after the calls before it. Once a statement has rested, each later call of it reads the clock |
| Replicas group only under `always` | Sound, likewise. Calls that are out when a writer steps down are still collected |
