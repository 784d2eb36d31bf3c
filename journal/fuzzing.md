# Fuzzing

**Problem.** Release builds abort on a panic, and one bad record reaches six copies at once. The
seeded tests of bad input mutate blindly. [`fuzz/`](../fuzz) adds libFuzzer's coverage guidance.

## Runs
Each target's last run, after the last fix that it led to. None of these found anything. They were
built without a sanitizer or overflow checks, and ran on a busy machine; CPU time is the kernel's
count for the fuzzer and its children.

| Target | Executions | CPU seconds | Found before that |
|---|---:|---:|---|
| `client` | 1,058,227 | 610 | Nothing |
| `sql` | 50,660 | 607 | Nothing; but see below |
| `frames` | 21,072 | 1,085 | Two panics of the claimant, and the deliberate stop below |
| `files` | 21,613 | 633 | One of the same two |
| `pages` | 11,307,329 | 632 s on a core; 584 of the first 597 were counted | A record that could not be undone |
| `trees` | 475,927 | 631 | A scan that never ended |

[bugs-found.md](bugs-found.md) has each bug and its test. Coverage was still rising in every target,
so these runs are a floor. `sql`, `frames` and `files` are thin: an execution is a whole database or
cluster.

Mutated SQL of 3 KB found nothing. Some ninety statements written by hand to be large, deep or
self-referring found five bugs, and suggested a sixth.

## Choices
- **Edits to a live cluster, not free bytes.** A frame does nothing unless its addressee, view and
  links are right for that moment. So an input says which message to change, and how. The price is
  some twenty executions a second.
- **A blind checksum, not recomputed ones.** A layer's checksums nest (block, index, manifest) and
  depend on keys. Recomputing them means a second parser of each format, which must itself understand
  the damage. Swapping the crate needs no line in the product.

## Not mended
- **A node stops on purpose** if it finds that it applied a batch that recovery cut, which a lie in
  a frame can bring about; `frames` lets that one assertion pass. A writer halts if it cannot apply
  commits to a damaged tree. Peers are trusted not to lie; these are the checks for when they do.
- **Values that are read from tables are bounded one by one.** Only computed ones are counted together,
  so a join of very many rows of 200 MB could still exhaust the memory. It takes a login.
- **Parsing, binding and one call of a function cannot be cancelled.** In the instrumented build,
  these outlasted a cancel by over ten seconds: 100,000 `OR`s, 10,000 distinct windows, `LIKE` up to
  its bound, and `regexp_replace` or `jsonb_build_array` up to 256 MB. `factorial(32000)` took over
  three.
- **Not fuzzed:** TLS, HTTP, etcd's replies, the links' own framing (which has unit tests), and damaged
  rows or catalog entries under SQL. The C parser runs, but gives no coverage and has no sanitizer.
