//! Noticing a member of the metadata store that is down. Calls go to the others, so nothing else would
//! show that the next loss ends failover.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_meta::Store;
use parking_lot::Mutex;
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// Fewer rounds in a row may be only an election, or a member's restart.
const MISSED_ROUNDS: u32 = 5;

/// How many rounds in a row each member has missed while another answered.
#[derive(Default)]
pub struct StoreMembers(Mutex<BTreeMap<String, u32>>);

impl StoreMembers {
    pub async fn watch(&self, store: &dyn Store) {
        loop {
            sleep(ASK_EVERY).await;
            self.record(store.ask_members().await);
        }
    }

    fn record(&self, round: Vec<(String, bool)>) {
        // A store that does not answer at all is reported as such.
        let is_reachable = round.iter().any(|(_, has_answered)| *has_answered);
        let mut missed = self.0.lock();
        for (member, has_answered) in round {
            let rounds = missed.entry(member).or_default();
            *rounds = if is_reachable && !has_answered { rounds.saturating_add(1) } else { 0 };
        }
    }

    pub fn missing(&self) -> Vec<String> {
        let missed = self.0.lock();
        let missing = missed.iter().filter(|(_, rounds)| **rounds >= MISSED_ROUNDS);
        missing.map(|(member, _)| member.clone()).collect()
    }
}
