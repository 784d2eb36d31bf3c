# What was written but left out of 0.2.0

**Problem.** Each of these was finished too late to be reviewed, timed and tested with the rest, or its reviewer objected. The commits are in history, and most carry a journal entry with every run.

| Change | Commits | What it gained | Why it is out |
|---|---|---|---|
| A concurrent index build finds its faults by sorting, [since merged](concurrent-builds.md) | 21b0dc99 | Beside 60,000 payments a second on 10 million rows with a cache of 75 MB, today's build checks 11,000 rows a second, and so would never end. This one ended in 53 s, with an eighth of the page reads in its test. | Unreviewed, and not ported to GIN |
| Ranges, exclusion constraints and deferrable unique ones | ba771e91..36752a89 | Inserts scale linearly to 32,000 rows | Its review ended late. Inserting 201 rows after deleting 32,000 takes 14.7 s. |
| Paced mapping of memory, rounds of echoes that gather replicas, and one wake-up for an answer | 28b35b93, dfc8ef4e, 50d5b98e; the entry is in 51a40c64 | With 15 replicas one machine is out of cores. A near variant took payments' p99 from 16.9 to 12.0 ms, and look-ups' from 20.7 to 12.0. | The exact combination was not timed, nor its cost at peak or to a lone reader |
| A node is away at once when its port refuses | 2700a561, ef87287f | After the writer, a zone and a node, commits stop for 0.6 to 0.9 s, and not 2.4 | A firewall that rejects connections to a live writer would skip the two seconds on which R9 relies. A restarting node can lose its seats. |
| No alarm for a cut that never served (W504) | 54af5355, 157972e1, b214eb37, a2eec95f | Ends a false alarm | A real loss could be reported late, or only as old metadata |
| The referee excuses a write that was already on its way | 139ab689 | Seed 9300492 passes | Accepted by its reviewer, but its test is mixed with those of W504 |
| The simulator counts a condemned disk as harmed | 8d7e5afc | Seed 9301281, which destroys three disks beside a condemned one, passes | It could hide a wrongful condemnation |
| A longer wait for a slow etcd (W577) | c1508ab4 | The client works with calls of 1.25 s | Sound by reading, but no whole failover was tried |

**A wrong guess:** that a watchdog which spares merely preempted threads would cut the plain clients' tail. It gave 11.5 against 13.2 ms over 5 s, and 13.2 against 13.5 over 16 s.
