# `import` leaves the source's publications behind in silence

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 160, it "names what it does not carry".
- **Steps:** the source publishes an outbox. After the move its consumer gets a slot, before any client writes.
- **Seen:** no call names the publication. The consumer gets `42704`, and once the publication is made again its stream has 1 of 11 events, with no error.
- **Control:** the publication is made before the move. **How often:** 3 of 3.
- **Cause:** `dump` in `import/schema.rs` passes `--no-publications --no-subscriptions`, and nothing lists what that leaves out.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13108-import-leaves-the-sources-publications-behind-in-silence.py) is expected to fail.
