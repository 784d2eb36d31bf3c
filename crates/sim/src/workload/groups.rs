//! Runs some of a workload's transactions as the calls of one group, as a server's lane does.

use ledgerline_engine::{Checked, Group, Result, StoredRow, Ticket, Transaction, Unavailable};

use super::session::Session;

/// A group that is still stale or cold after so many runs is given up, and its calls are not made.
const MAX_RUNS: usize = 12;

pub trait Calls: Send {
    fn count(&self) -> usize;
    /// Runs one call. It may be run again, and only the last time before a commit counts.
    fn run(&mut self, call: usize, group: &mut Group) -> Result<(), Unavailable>;
    /// Makes an amendment again, for [`Group::repair`].
    fn amend(&self, _note: u64, _row: StoredRow<'_>, _value: &mut Vec<u8>) -> bool {
        false
    }
    /// Says that this call's last run has been ordered.
    fn note_ordered(&mut self, _call: usize) {}
}

/// Gives each call that was made, with the ticket that its reply must wait for. The warm calls are committed
/// first, and the others once their rows have come.
pub async fn run(
    session: &mut Session,
    transaction: &mut Transaction,
    calls: &mut impl Calls,
    is_read_only: bool,
) -> Result<Vec<(usize, Ticket)>> {
    let (world, mut group, mut made) = (session.world.clone(), Group::default(), Vec::new());
    let mut waiting: Vec<usize> = (0..calls.count()).collect();
    group.begin(transaction, is_read_only)?;
    if session.rng.chance(0.6) {
        group.let_calls_overtake();
    }
    session.pause_briefly().await;
    if session.rng.chance(0.3) {
        group.take_turn(transaction).await?;
    }
    for _ in 0..MAX_RUNS {
        group.forget_calls();
        let (mut kept, mut parked) = (Vec::new(), Vec::new());
        for &call in &waiting {
            let mut outcome = calls.run(call, &mut group);
            while outcome == Err(Unavailable::Unread) {
                group.end_call(false);
                group.read_cached()?;
                outcome = calls.run(call, &mut group);
            }
            // Some calls fail after they have written.
            let keep = outcome.is_ok() && session.rng.chance(0.95);
            group.end_call(keep);
            match outcome {
                Ok(()) => kept.extend(keep.then_some(call)),
                Err(Unavailable::Cold) => parked.push(call),
                Err(_) => _ = world.events.count("groups: a call was refused"),
            }
        }
        // These pauses stand for other threads, which commit at any moment.
        session.pause_briefly().await;
        let (is_current, ticket) = loop {
            let is_current = match group.check(transaction).await? {
                Checked::Current => true,
                Checked::Repairable => {
                    world.events.count("groups: repaired");
                    group.repair(|note, row, value| calls.amend(note, row, value))
                }
                Checked::Stale => false,
            };
            session.pause_briefly().await;
            let ticket = group.commit(transaction)?;
            if ticket.is_some() || !group.needs_check() {
                break (is_current, ticket);
            }
            world.events.count("groups: checked again");
        };
        let Some(ticket) = ticket else {
            world.events.count(if is_current { "groups: overtaken" } else { "groups: stale" });
            continue;
        };
        assert!(is_current, "a stale group has committed");
        for call in kept {
            calls.note_ordered(call);
            made.push((call, ticket.clone()));
        }
        waiting = parked;
        if waiting.is_empty() {
            break;
        }
        world.events.count("groups: calls were parked");
        group.read_needed(transaction).await?;
    }
    Ok(made)
}
