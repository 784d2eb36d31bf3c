# W6202: the upgrade's step for text search leaves stored queries behind

Found by a model testing upgrades.

## How it showed
A table of 0.2.0 had `to_tsquery('russian', 'счёт')` in a column. It matched its document after the upgrade, until the documents' vectors
were computed again as the changelog says. Then it matched nothing, and `verify` passed.

## Cause
S38's fix changed the lexemes of queries too (`value/src/text_search/config.rs`). Step 4 names only "each stored `tsvector`".

## Fix
It is data that 0.2.0 stored, and a `tsquery` does not keep its words, so only the application can make it again. The changelog has the step: compute each stored `tsquery` again from its words, and refresh materialized views that hold either type.

Having the upgrade check generated columns and partitions, as it does indexes, was weighed and not built. An index can be rebuilt with no change that a user sees. Computing a column again changes rows,
fires triggers and streams, and may meet duplicates that only the owner can choose between. `verify` names each such row, and the upgrade's last step runs it.
