//! Entries that are posted as the calls of a group, whose cold keys are probed together.

use ledgerline_engine::{Group, Purpose, Result, RowLock, TreeId, Unavailable};

use super::{Entries, Name, key};
use crate::workload::groups::{self, Calls};
use crate::workload::session::Session;

struct Postings<'a> {
    workload: &'a Entries,
    trees: [TreeId; 2],
    calls: Vec<Posting>,
}

struct Posting {
    name: Name,
    value: Vec<u8>,
    /// Whether its last run inserted the entry.
    is_new: bool,
}

impl Calls for Postings<'_> {
    fn count(&self) -> usize {
        self.calls.len()
    }

    fn run(&mut self, call: usize, group: &mut Group) -> Result<(), Unavailable> {
        let [entries, index] = self.trees;
        // As a rehearsal does, the first run names the rows of all the calls.
        for posting in &self.calls {
            group.row(entries, &key(posting.name), Purpose::Insert);
        }
        let Posting { name, value, is_new } = &mut self.calls[call];
        let entry = group.row(entries, &key(*name), Purpose::Insert);
        group.lock(entry, RowLock::NoKeyUpdate)?;
        *is_new = !group.exists(entry)?
            && !self.workload.record.lock().entries.entry(*name).or_default().voiding;
        if *is_new {
            group.put(entry, value)?;
            let row = group.row(index, &key(*name), Purpose::UncheckedWrite);
            group.write_unlocked(row, Some(&value[..self.workload.padding / 2]))?;
        }
        Ok(())
    }
}

impl Entries {
    pub(super) async fn post_in_group(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let trees = self.open(session, &mut transaction).await?;
        if transaction.has_writes() {
            return session.commit(transaction).await.into_result();
        }
        let mut names = std::mem::take(&mut self.record.lock().contested);
        let rng = &mut session.rng;
        for _ in 0..*rng.pick(&[1, 4, 20]) {
            let name = if rng.chance(0.3) { self.old_name(rng) } else { self.new_name(rng) };
            names.push(name);
            // The next client posts some of them too, perhaps while their probes are under way.
            if rng.chance(0.3) {
                self.record.lock().contested.push(name);
            }
        }
        let posting = |name| Posting { name, value: self.value(name, rng), is_new: false };
        let calls = names.into_iter().map(posting).collect();
        let mut postings = Postings { workload: self, trees, calls };
        for (call, ticket) in groups::run(session, &mut transaction, &mut postings, false).await? {
            let Posting { name, is_new, .. } = postings.calls[call];
            if is_new {
                session.acknowledge(ticket).await.into_result()?;
                self.note_posted(session, name);
                session.world.events.count("checked: new keys that a group inserted");
            }
        }
        Ok(())
    }
}
