# Exact decimals: `pgnumeric`, or our own scales over `num-bigint`?

**Decision.** `numeric` is `num-bigint` with PostgreSQL's rules for scale on top. We dropped `pgnumeric`, because
any client could reach unsound code in it.

**Problem.** `numeric` must give PostgreSQL's digits, including its choice of how many to show after
a division, and must never stop the process. The design named `pgnumeric`, a port of PostgreSQL's code.

**What happened.** The first version wrapped it (commit a652fff). The first differential run, a
debug build, aborted within a second: computing a logarithm, the library writes a header through a
misaligned pointer, which Rust's debug checks catch and which is undefined behaviour in release.
Reading it showed more to guard against: it panics on domain errors and on overflow in `round`, and
has no infinities.

**Options.**
1. *Keep it, with those checks switched off for that crate.* No work, but unsound code would be
   reachable from any client.
2. *`num-bigint` for the arithmetic, and PostgreSQL's rules for scale on top.* About 300 lines, with
   no `unsafe` of ours. Roots, logarithms and powers are computed with spare digits and rounded once.

**Choice: 2.** Either way, numbers of up to 18 digits are a machine word and a scale, and add,
multiply, compare and round without allocating. In the next run of 60,000 generated expressions
against PostgreSQL 15, one difference that was looked at came from the arithmetic: the number of
places in `power(1e20, -5.4)`, which hangs on a deliberately rough logarithm. Ours is now as rough.
Speed was not compared.
