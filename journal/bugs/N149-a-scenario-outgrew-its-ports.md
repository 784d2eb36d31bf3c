# N149: a scenario outgrew its ports

Found by a model reading the project's records.

## How it showed
`narrow-writer-pause` failed whenever another job ran beside it.

## Cause
Its 48 storage nodes need more than the 100 ports that a job had.

## Fix
A job has 200.

## Test
`make check-promises`.
