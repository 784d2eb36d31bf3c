# Fuzzing

**Decision.** Coverage-guided fuzzers feed the client protocol, SQL text, the messages between nodes and the stored
files. They edit the messages and files of a live simulated cluster, because free bytes seldom get past the first
check.

**Problem.** Release builds abort on a panic, and one bad record reaches six copies at once. The
seeded tests of bad input mutate blindly. [`fuzz/`](../fuzz) adds libFuzzer's coverage guidance.

## Runs
Each target's last runs, after the last fix that it led to: at 1ba40ee, and the last three at db8b230. None
of these found anything. They were built without a sanitizer, and with overflow checks only in `sql` and
`value`. They ran on a busy machine, which paused them at times, so the timeout was 150 s; each input that was
reported as slow took under 0.2 s when run again. CPU time is the kernel's count.

| Door | Target | Executions | CPU seconds | Found before that |
|---|---|---:|---:|---|
| Client protocol | `client` | 972,503 | 924 | Nothing |
| SQL text | `sql` | 40,924 | 669 | Nothing; but see below |
| | `expressions` | 204,757 | 752 | Nothing |
| Frames | `frames` | 9,490 | 750 | Two panics of the claimant, and the deliberate stop below |
| | `requests` | 100,784 | 765 | Nothing |
| | `replies` | 710,566 | 766 | Nothing |
| Files | `files` | 161,179 | 961 | One of the same two; a panic of the writer on a damaged page |
| | `trees` | 445,663 | 945 | A scan that never ended; the same panic |
| | `pages` | 43,308,712 | 975 | A record that could not be undone |

[bugs-found.md](bugs-found.md) has each bug and its test. Coverage was still rising, slowly, so these runs are
a floor.

All nine targets were run again at 1ac11e9d, which found W360, and for ten minutes each at 72e8d532, on a busy machine, which found nothing.
In ten minutes each at fa07e496, eight found nothing. `expressions` stopped halfway on a timeout: a cast of a string of 158 MB to
`integer` failed, and the error that quotes it cannot be cancelled. That is the open part of [U16](bugs/U16-cancel-waits-for-one-pass.md).
Five minutes each on the product code of 1952ce6f, and again on that of 8feba3c6, found nothing.

Mutated SQL of 3 KB found nothing. Some ninety statements written by hand to be large, deep or
self-referring found five bugs, and suggested a sixth.

### Long flat inputs
Inputs of 3 KB cannot make a long list, so `sql` repeats a marked part to 300 KB or more. At first that would have
tested little. No seed had a marked part, and every input was interrupted after 0.1 s, which is less than parsing one
takes. So the long lists of the server's tests are now seeds, a marked input has 3 s, and the session is metered and
interrupted as the server's are, with a budget of 1 GB.

Both runs were on a busy machine, with a timeout of 30 s and a limit of 2,560 MB. They had
[metered compilation](metered-compilation.md), but not the checkpoints that were added after it.

| Seeds | Processes | Seconds | Executions | Crashes, timeouts or lack of memory |
|---|---:|---:|---:|---:|
| The 125 long lists | 4 | 902 | 11,874 | 0 |
| All 2,754 | 1 | 902 | 12,342 | 0 |

One input was reported as slow: a list of many thousands of distinct aggregates. These are few executions, and
coverage was still rising. Statements written by hand again found more than the fuzzer did.

## Choices
- **Edits to a live cluster, not free bytes.** A frame does nothing unless its addressee, view and
  links are right for that moment. So an input says which message to change, and how. The price is
  some twenty executions a second.
- **One node alone as well.** `requests`, `replies` and most inputs of `files` leave the cluster out, and
  run eight to seventy times as many inputs. Their messages come from a `serde` format that draws ids and
  positions near the real ones, so it follows the messages' definitions as they change.
- **A blind checksum, not recomputed ones.** A layer's checksums nest (block, index, manifest) and
  depend on keys. Recomputing them means a second parser of each format, which must itself understand
  the damage. Swapping the crate needs no line in the product.

## Not mended
- **A node stops on purpose** if it finds that it applied a batch that recovery cut, which a lie in
  a frame can bring about; `frames` lets that one assertion pass. A writer halts if it cannot apply
  commits to a damaged tree. Peers are trusted not to lie; these are the checks for when they do.
- **Some single passes over a very large value cannot be cancelled** ([U16](bugs/U16-cancel-waits-for-one-pass.md)), and nor can the parser, which is in C.
  The first runs also met slow loops and values that were not counted. [X9](bugs/X9-U9-statements-that-cannot-be-stopped.md),
  [X8](bugs/X8-U8-memory-outside-the-budget.md) and [U5](bugs/U5-compiling-is-not-charged.md) say what has been mended of those kinds since.
- **Not fuzzed:** TLS, HTTP, etcd's replies, the links' own framing (which has unit tests), and damaged
  rows or catalog entries under SQL. The C parser runs, but gives no coverage and has no sanitizer.
