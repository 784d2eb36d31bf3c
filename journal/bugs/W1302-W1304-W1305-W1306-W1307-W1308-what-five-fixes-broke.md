# W1302, W1304, W1305, W1306, W1307, W1308: what five fixes broke

Found by a model that tested the mends of types and definitions.

## How it showed
None of these was in a release.

| Id | After the fix of | What went wrong |
|---|---|---|
| W1302 | S31 | A dump cast the argument of `total(DISTINCT x ORDER BY x)` and not its sort key, and did not restore |
| W1304 | W1203 | A renewal in a folder without `node.pem` dropped the hosts, even beside the file `hosts` |
| W1305 | M111 | `verify` passed a trigger of 0.2.0 that a restore now refuses, and likewise the constraints of M105 and M117 |
| W1306 | Z6 | An index of 0.2.0 on a function that wraps `to_jsonb(xid8)`, and is declared immutable, misses its rows |
| W1307 | Z6 | `jsonb_agg(DISTINCT x ORDER BY x)` sorted an `xid8` as text |
| W1308 | M111 | `(NEW).a` was taken for the whole row |

## Cause
Each fix looked at new definitions, in their plainest spelling. A new refusal or a changed value also concerns what is stored already.

## Fix
A sort key gets its argument's cast. The file `hosts` is back, for a folder without the certificate, and a renewal that knows no hosts at all is refused. `verify` names the three kinds of definition. The key of a JSON aggregate keeps its type. The trigger's test walks the bound condition, and not its text.

For W1306, `Catalog::may_hold_json_of_ids` picks out the indexes that pass such an id to a user's function, in a database where some function speaks of JSON. Queries never read them, since
the catalog does not say which release wrote an entry. Each new writer compares them with their tables in the background, and rebuilds those that differ (ddl/upgrades/outdated_indexes.rs).
That costs such an index its use for searches, and its table a reading at each takeover. Writes wait for the rebuild of a unique one, as in [W2850](W2850-upgrade-outdates-indexes-on-mended-functions.md).
Holding logins back until then was dropped, since any user's function could then keep everyone out.

## Test
`a_dump_casts_a_distinct_aggregates_sort_key_with_its_argument`, `a_renewal_in_a_partial_copy_keeps_the_authority_and_the_hosts`, `constraints_and_triggers_that_are_now_refused_are_named`, `an_index_on_the_json_of_a_transaction_id_is_not_read_and_is_rebuilt`, `nested_values.sql` and `crates/sql/tests/scripts/refused_definitions.sql`. The finder's scripts showed each before its fix.
