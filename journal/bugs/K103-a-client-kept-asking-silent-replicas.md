# K103: a client of the checker kept asking silent replicas

Found by a model running the outside check on a fresh seed.

## How it showed
`one-address` said that a writing client was not served while both replicas were paused. Its commit had been acknowledged at once.

## Cause
It then asked a random node for the commit's status until one answered. A paused replica costs 1.5 s, and the record's 10.7 s are seven such draws in a row, which one request in 17 meets.

## Fix
It asks the nodes in turn, from a random order. The first node that it asks is as random as before, and the scenario's limits are the same.

## Test
`one-address`, with the seed 165764005.
