# K290: three generated tests had been cut

Found by a model that listed the project's known weaknesses. As their histories grew richer, the comparison of groups went from 48 to 40 histories on one connection and from 12 to 9 on many,
and the test of migrations from 16 seeds to 10. No failure was recorded as the reason.

The three counts are back, in `one_connection.rs` and `crowd.rs` of `crates/ledgerline/tests/cluster/differential/grouped`, and in `crates/server/tests/server/migrations.rs`.
