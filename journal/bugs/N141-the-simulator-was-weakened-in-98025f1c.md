# N141: The simulator was weakened in 98025f1c

Found by a model reading the project's records.

## How it showed
The simulator was weakened in 98025f1c. Five of 1,570 seeds that kept two cuts failed, and one of those volumes waited. Once a cut is forgotten, a seed now checks neither the archive's retention nor progress without a zone. A quarter of all seeds keep two cuts.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[A stricter simulator](../stricter-simulator.md) has the verdict and the expected failures.
