# A manual arranged by task

**Decision.** [The manual](../docs/README.md) is arranged by what its reader wants to do. A page says what it is for, and shows a command with its output before any exception.
The tables of commands, keys and metrics are generated, and messages can cite only sections that exist.

**The problem.** The 26 pages stated exact rules without the problem that they solve, mostly without an example, and in words of our own. They never said *MVCC*, *point-in-time* or *RPO*.
One page held the set-up, the configuration, upgrades, proxies, sizing and monitoring. Four error messages sent the operator to a section, "Copying a cluster", that did not exist.

**It became longer, against our aim.** We aimed at 42,000 words, by cutting facts and giving the rest more words. But a fact could go only if it was no reason, limit, format, method or upgrade step, and nearly every sentence was one.
Moving those beside the code would have met the number, and taken them out of the manual that the package ships. So they stayed, at the ends of their pages or in the reference. By `wc -w`, which counts tables' bars and examples too:

| Part | Words |
|---|---|
| All of `docs/`, before | 58,600 |
| The top pages, of which a newcomer needs 4,000 | 5,600 |
| `develop/` and `operate/` | 9,000 and 26,400 |
| `reference/`, of which 7,500 are generated | 22,100 |
| `internals/` | 14,200 |

The tables of SQL's edge cases, the formats, the tour and the text of the numbered rules were given openings, and are otherwise as dense as they were.

**How facts were kept.** A script listed each name in backquotes that the new pages lacked, and each old sentence of which under three tenths of the word triples survived. Each was then looked for in the new text.
That finds what was dropped, and not a promise that a rewording has changed. A second reading found three such sentences, all stronger than before, so there may be more.

**Where the references come from.**

| Option | For | Against |
|---|---|---|
| clap's introspection, in a unit test | No parsing | It gives only the command line, and needs a build to regenerate |
| Scraping a live cluster for its metrics | Exact types and roles | It misses a metric that is registered only in trouble, as `old_metadata_findings` is |
| **A script over `-h` and the source** | One command for all three, with any binary | It reads Rust by patterns, and could miss a new way to register a metric |

A test of a real cluster covers that weakness: every metric that a node serves must be on the page. The script does not list labels, and it decides which role serves a metric by the file that registers it.
