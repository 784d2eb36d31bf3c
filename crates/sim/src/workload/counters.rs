//! Sequences. A number that has reached a client is never handed out again, whether or not its
//! transaction committed, and across failovers.

use std::collections::BTreeSet;

use ledgerline_engine::{Counter, Result};
use ledgerline_host::BoxFuture;
use parking_lot::Mutex;

use super::Workload;
use super::session::{COMMITS, Session};

const COUNTERS: u64 = 2;

#[derive(Default)]
pub struct Counters {
    given: Mutex<BTreeSet<(u64, i64)>>,
}

impl Counters {
    async fn draw_numbers(&self, session: &mut Session) -> Result<()> {
        let id = 1000 + session.rng.range(0..COUNTERS);
        let mut transaction = session.begin();
        transaction.check_writable()?;
        let mut numbers = Vec::new();
        for _ in 0..1 << session.rng.below(8) {
            let step =
                |counter: Option<Counter>| Some(counter.map_or(1, |counter| counter.last + 1));
            numbers.extend(transaction.next_counter(id, step).await?);
        }
        transaction.ticket().wait().await?;
        session.world.events.count(COMMITS);
        ensure!(numbers.is_sorted(), Monotonic, "counter {id} gave {numbers:?}");
        for number in numbers {
            ensure!(
                self.given.lock().insert((id, number)),
                RepliesStayTrue,
                "counter {id} gave {number} twice"
            );
        }
        Ok(())
    }
}

impl Workload for Counters {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.draw_numbers(session))
    }

    fn read<'a>(&'a self, _: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }
}
