# One record for each handover

**Decision.** A numbered record in the source's archive, created only if absent, says which region takes commits next. A claim is now only a request to stop.
A standby takes over only while an operator's order is fresh, and calls that lossless only under a lease of 5 s.

## The problem
In 0.3.0 a claim did three jobs: it asked the source to stop, entitled its maker to take over, and announced that it had. Each party judged it alone, from its own log.
So two standbys could both act on their own claims ([K202](bugs/K202-two-standbys-both-take-commits.md)), and a standby could act on a stop that its source had long gone back on
([W11202](bugs/W11202-a-standby-that-returns-takes-over-beside-the-resumed-source.md)). Nothing was ever compared in one place.

## Who decides
| Option | Verdict |
|---|---|
| The source holds a lease in the archive, and stops when it lapses | Not built. It is the only way to fence a source that is cut off from everything. But the archive belongs in the standby's region, so that region's outage would stop production. |
| The first claim wins | Not built. A planned move whose standby dies would then block the other standby, though nobody had taken over. |
| One record, named by the LSN at which the source began to write | Not built. A standby would have to store that LSN. Its record is on a page that 0.3.0 refuses with a new field, and a standby's cluster records no newer wire version until it is promoted. |
| **A chain of numbered records** | Built. Whoever wants to write lists the chain, and offers the next number. No stored struct changed. |

The chain gave one thing that was not planned. A promoted region can keep reading it, so `--force` elsewhere now stops that region, where before nothing did.
It looks once a second. After its whole region has been down it also looks before it opens, for 3 s at most. An ordinary failover does not wait, since the old archive may be gone for good.
A region that was stopped so, and is forced in turn, finds its promotion in its own archive and adds to the same chain. Regions that had no source in common, as after two moves, still did not see each other, until each kept [its lineage](a-regions-lineage.md).

## A source that resumes without its archive
The record cannot settle this, and it is the very case of W11202: the bucket went down with the standby.

| Option | Verdict |
|---|---|
| Refuse `--force` without the archive | Not built. It is needed most just then. |
| Promote only while the command runs | Not enough. An operator who runs the command again meets the same old stop. |
| Always wait for two new manifests after the stop | Safe, but it adds up to 2 s to every planned move's pause. |
| **A lease** | Built. The standby trusts a stop for 5 s from the moment at which it created the claim, or at which a round of the source was yet to begin. A source that cannot record its resumption waits 6 s. |

The first wrong guess was that a recent claim is proof enough without that wait. A standby that is paused for three seconds would then have taken over with a stale stop.

If such a source later finds a takeover that it did not know of, it stops, and the standby stays. Neither can tell which order came last. The other choice would let a region that returns from a disaster depose its successor.
To tell a request that was answered from a takeover that was, an answer records zero for the log that was taken. Answers of 0.3.0 have nothing there, and settle both, so an upgrade stops no cluster that had been forced.

## What the model found
`crates/region/tests/handovers.rs` runs the shipped rules of `handover.rs` for a source and two standbys, with forced and blind orders, restarts that forget all but the log, and a bucket that loses its records.
It does not model moves back, which the simulator has. It found two faults in the first version, both with a promotion that claimed every commit and lacked some:

- The standby looked only at the last record for the source's resumption. Another takeover on top hid that. It now looks at all.
- A source also stops for a record, with no request. A claim made after that was new, yet did not precede the stop. The lease from a new claim now holds only for a stop on request.

Writing the model showed a third: a source that overrules a takeover has to outwait the lease too, since that standby may be between its record and its first commit.

## Costs
| | |
|---|---|
| A planned move's pause | Five more requests in a row. Not measured over a distant store. |
| Plain `promote` | Waits for one new manifest before it claims, up to a second, while the source still writes. |
| A planned move that is interrupted for over 10 s | Nobody writes until `promote` is run again. |
| `promote --force` on a stopped region | 6 s, if the archive is out of reach or shows a takeover. |
| A promoted region | One listing a second of its former source's archive. |
| Rights | The source's database nodes put in "terms". Without that, `--force` takes the blind path, and after a move there and back a third standby needs `--force`. |
