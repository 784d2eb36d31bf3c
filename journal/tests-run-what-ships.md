# The tests run what ships, with their checks on

**Decision.** The tests' profile checks for overflow and runs debug assertions in our own crates. The main simulator builds each database node through `Region::new`, as a real one is built. Every generated test has a fixed seed.

## The problem
A model that reviewed the design found three gaps. Every test inherited the release profile, so arithmetic wrapped in silence. The simulator joined volume and engine directly, while every real failover passes through `region::Switch`. And its wrapper of the log left four methods to their defaults, so the engine there never saw a cluster's id, an annulled batch or an unproven cut.

## What was tried
| Question | Choice | Why not the other |
|---|---|---|
| Checks in dependencies too? | No | Their arithmetic is not ours, and it would slow every test. |
| Stack sizes | They follow the level of optimisation, through a build script | They took `debug_assertions` for "unoptimised". With the assertions on, the tests would have had 4 to 32 times the stack that ships, and could not have shown an overflow. |
| Forgotten methods of `Log`, `Pages` and `Compute` | Wrappers deny `clippy::missing_trait_methods` | Without defaults, five stand-ins in tests would each repeat fourteen methods that they do not care about. A new wrapper must still remember the lint. |
| Where the referee stands | Calls from the volume are watched below the switch, and page reads above it | Above the switch it would not see a batch that the switch withholds. The engine's freshness is therefore checked only as the volume gave it. |

The loads of bare pages still run without the switch, since it needs an engine.
