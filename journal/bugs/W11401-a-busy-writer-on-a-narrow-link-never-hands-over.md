# A busy writer on a narrow link never hands over, since its backlog counts as a large commit

Found by a model that recorded clients' requests under faults.

## How it showed
- **Kind:** promise.
- **Promise:** 107 and `monitoring.md`: a writer on a narrow or lossy link hands over within about 5 s, and is named. Only "during a large commit" is no link judged.
- **Needs:** a writer's link that drops to 20 Mbit/s, with over 512 KB of small commits in flight. That is 1,536 inserts of 768 bytes, or `ledgerline bench -c 256 -p 48 -R 8000`.
- **What happens:** the writer kept its role for all of 31, 47 and 47 s, at about 400 commits a second against 11,000. `status` never named the link. At the one look that was kept, a replica was 11 s behind and refused reads, and `status` said that there was no writer.
  The narrow link itself keeps the backlog up, so the condition does not end.
- **Shown:** 3 of 3 times with the script, and 2 of 2 with `bench`. With 4,096 of `bench`'s payments outstanding, the role moved after 10.6 s.
- **Control:** with the same link and rows, and 96 outstanding, it handed over after 4 s. So it did after 3.3 s under `bench -c 256`.
- **Cause:** `Leader::is_shipping_bulk` (`leader/slow_links.rs`) compares the sum of all batches in flight with `BLAMELESS_BYTES`. `LeaderDriver::tick` (`volume/src/leading.rs`) then calls `Comparison::handle_bulk` at every tick, and `Comparison::poll` believes no sign of a link. `time_links` has the same test.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11401-a-busy-writer-on-a-narrow-link-never-hands-over.py) is expected to fail.
