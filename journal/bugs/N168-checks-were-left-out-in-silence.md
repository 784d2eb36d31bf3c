# N168: checks were left out in silence

Found by a model reading the project's records.

## How it showed, and the fix
| Check | It left out | Now |
|---|---|---|
| `promises_hold_where_one_rule_alone_keeps_them` | Power cuts, without root or `/dev/fuse` | Prints `NOT CHECKED`, past the test harness's capture. Its other faults still run. |
| The hunt for planted bugs | Those that only a scenario catches | Prints `NOT HUNTED` for each, with the scenario's file |
| `checks/promises/check` | A name in a list that matched no scenario | Refuses the list |

## Cause
Each chose what to run, and reported only on what it had chosen.

We searched the tests and scripts for other tests of root, of a device or of a program, and for early returns. Tests that need a client, etcd or a proxy fail without it.
`checks/known-bugs/run.py` names what it skips, and Cargo prints the five ignored model checks with their reasons.

## Still open
Promises 66, 77 to 80, 83, 84 and 101 have no outside scenario, as [their list](../../checks/PROMISES.md) says. CI runs neither the outside check nor those model checks.

## Test
None in the suites. `check steady,nosuch` is refused.
