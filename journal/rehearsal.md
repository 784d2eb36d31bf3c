# Rehearsing the operations guide

**Decision.** A script runs the operations guide's own commands, and then the runbook, so that the documents are
tested as the code is.

**Problem.** Every test passed, but nobody had run the units under systemd, or evaluated the alert rules.

**What it found.** `scripts/rehearse.sh` runs the guide's own commands. The units worked unchanged. The rest did not:

- The guide did not say how to scrape nodes whose addresses are not in the certificate.
- No rule fired for a dead node, or for a dead etcd, which goes unnoticed until a failover needs it.
- `ZoneLost` cleared when the writer died too, because only a writer counts copies.

Reading it again found two more. A renewed certificate forgot etcd's addresses unless they were given
again. And the recipe for a leak left the leaked password in force.

It also showed that [the metadata could not be rebuilt during a repair](rebuilding-during-repair.md).
