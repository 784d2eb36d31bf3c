//! An old ledger's entries, under keys of an account and a serial number that rises only roughly. There
//! are more leaves than a small cache holds, so most writes are logged blind, on a summary's word (R14).
//!
//! Clients post entries, post them again as after a lost reply, amend and void them, and look for them.
//! Each entry also has a row in an index that is written unchecked.

mod grouped;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_engine::{KeyPrefetch, Result, RowLock, Transaction, TreeId, Wait};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, Verdict, find_tree, number, open_tree, padded, scan};

const TREES: [&str; 2] = ["entries", "entries by account"];
const ACCOUNTS: u64 = 48;
/// Each account starts with the serial numbers below this.
const HISTORY: u64 = 12;

/// An account and a serial number.
type Name = (u64, u64);

pub struct Entries {
    /// A leaf holds some 8 to 40 entries.
    padding: usize,
    /// How far behind the clock a serial number may be.
    lateness: u64,
    /// Whether some clients have keys probed before their transaction begins.
    foresees: bool,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    clock: u64,
    /// Every entry that a client has tried to post or to void.
    entries: BTreeMap<Name, Entry>,
    /// Names that a client has looked for and is about to post. The next client posts them too.
    contested: Vec<Name>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// When a client was first told that its commit had inserted the entry.
    posted: Option<Duration>,
    /// Whether any client has tried to delete it. It is then never posted again.
    voiding: bool,
    voided: Option<Duration>,
}

impl Entry {
    /// Whether a snapshot that has every reply from before `time` must have the entry, or must lack it.
    fn must_exist(self, time: Duration) -> Option<bool> {
        match self.voiding {
            true => self.voided.is_some_and(|at| at < time).then_some(false),
            false => self.posted.is_some_and(|at| at < time).then_some(true),
        }
    }
}

fn key((account, serial): Name) -> Vec<u8> {
    [account, serial].map(u64::to_be_bytes).concat()
}

fn name_of(key: &[u8]) -> Name {
    (number(key), number(&key[8..]))
}

impl Entries {
    pub fn draw(rng: &mut Rng) -> Self {
        let record = Mutex::new(Record { clock: HISTORY, ..Record::default() });
        Self {
            padding: *rng.pick(&[150, 400, 900]),
            lateness: *rng.pick(&[1, 100, 3000]),
            foresees: false,
            record,
        }
    }

    /// Makes the serial numbers random, as far as a run's few thousand can tell.
    pub fn with_random_keys(self) -> Self {
        Self { lateness: 1 << 30, foresees: true, ..self }
    }

    /// Values differ in length, so that one that is amended may grow.
    fn value(&self, (account, serial): Name, rng: &mut Rng) -> Vec<u8> {
        padded(account << 32 | serial, self.padding + rng.below(100))
    }

    fn is_sound(name: Name, value: &[u8]) -> bool {
        value == padded(name.0 << 32 | name.1, value.len() - 8)
    }

    /// The two trees, which the first transaction fills with every account's history.
    async fn open(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
    ) -> Result<[TreeId; 2]> {
        let snapshot = transaction.statement()?;
        let is_new = find_tree(transaction, &snapshot, TREES[0]).await?.is_none();
        let trees =
            [open_tree(transaction, TREES[0]).await?, open_tree(transaction, TREES[1]).await?];
        if is_new && transaction.has_writes() {
            for name in (0..ACCOUNTS).flat_map(|account| (0..HISTORY).map(move |it| (account, it)))
            {
                self.insert(transaction, trees, name, &mut session.rng).await?;
            }
        }
        Ok(trees)
    }

    /// Says whether the entry was new.
    async fn insert(
        &self,
        transaction: &mut Transaction,
        [entries, index]: [TreeId; 2],
        name: Name,
        rng: &mut Rng,
    ) -> Result<bool> {
        let (key, value) = (key(name), self.value(name, rng));
        if let Some(old) = transaction.insert(entries, &key, &value).await? {
            ensure!(Self::is_sound(name, &old), PageBytes, "the entry {name:?} is garbled");
            return Ok(false);
        }
        transaction.write_unlocked(index, &key, Some(&value[..self.padding / 2])).await?;
        Ok(true)
    }

    /// A name that was tried before, most often lately, or else one of the history.
    fn old_name(&self, rng: &mut Rng) -> Name {
        let account = rng.range(0..ACCOUNTS);
        let record = self.record.lock();
        let mut newest_first = record.entries.range((account, 0)..(account + 1, 0)).rev();
        let age = 1 << rng.below(6);
        newest_first.nth(rng.below(age)).map_or((account, rng.range(0..HISTORY)), |(name, _)| *name)
    }

    fn new_name(&self, rng: &mut Rng) -> Name {
        let mut record = self.record.lock();
        record.clock += 1;
        let serial = record.clock + self.lateness - rng.range(0..self.lateness);
        (rng.range(0..ACCOUNTS), serial)
    }

    async fn post(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let trees = self.open(session, &mut transaction).await?;
        let rng = &mut session.rng;
        let count = *rng.pick(&[1, 3, 3, 10, 30]);
        let draw = |_| if rng.chance(0.3) { self.old_name(rng) } else { self.new_name(rng) };
        let mut names: Vec<_> = (0..count).map(draw).collect();
        // Several keys in one leaf, some of them late, widen its window and then write to it.
        if rng.chance(0.4) {
            let account = rng.range(0..ACCOUNTS);
            names = (0..rng.range(2..8)).map(|_| (account, self.new_name(rng).1)).collect();
            names.push((account, rng.range(0..HISTORY + self.lateness)));
        }
        let contested = std::mem::take(&mut self.record.lock().contested);
        let looks_first = contested.is_empty() && session.rng.chance(0.5);
        if !contested.is_empty() {
            names = contested;
        }
        names.sort_unstable();
        names.dedup();
        if session.rng.chance(0.5) {
            let mut key_prefetch = Box::<KeyPrefetch>::default();
            for key in names.iter().map(|&name| key(name)) {
                key_prefetch.add_new(trees[0], &key);
                key_prefetch.add_unchecked(trees[1], &key);
            }
            transaction.prefetch_keys(key_prefetch);
        }

        let mut inserted = Vec::new();
        for name in names {
            // A client that looks before it inserts has its key probed before it is locked.
            if looks_first {
                let snapshot = transaction.statement()?;
                transaction.get(&snapshot, trees[0], &key(name)).await?;
                if !transaction.has_writes() {
                    self.record.lock().contested.push(name);
                    session.world.sim.sleep(Duration::from_millis(session.rng.range(0..300))).await;
                }
            }
            session.dawdle().await;
            if !self.record.lock().entries.entry(name).or_default().voiding
                && self.insert(&mut transaction, trees, name, &mut session.rng).await?
            {
                inserted.push(name);
            }
        }
        self.finish_posting(session, transaction, inserted).await
    }

    /// Has keys probed while an earlier request runs, as a pipelined connection does. Rivals post some of
    /// them meanwhile, and the writer may change.
    async fn post_foreseen(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let trees = self.open(session, &mut transaction).await?;
        if transaction.has_writes() {
            return session.commit(transaction).await.into_result();
        }
        let rng = &mut session.rng;
        let draw = |_| if rng.chance(0.3) { self.old_name(rng) } else { self.new_name(rng) };
        let (mut names, mut keys) = (Vec::from_iter((0..6).map(draw)), KeyPrefetch::default());
        names.sort_unstable();
        names.dedup();
        for &name in &names {
            keys.add_new(trees[0], &key(name));
        }
        transaction.foresee_later(&mut keys);
        // The trees' ids must not outlive a creation that is cut off.
        transaction.rollback_in_place().wait().await?;
        self.record.lock().contested.extend(names.iter().step_by(2));
        session.world.sim.sleep(session.rng.any_scale(Duration::from_secs(3))).await;

        transaction.restart(transaction.isolation());
        let mut inserted = Vec::new();
        for name in names {
            if !self.record.lock().entries.entry(name).or_default().voiding
                && self.insert(&mut transaction, trees, name, &mut session.rng).await?
            {
                inserted.push(name);
            }
        }
        session.world.events.count("checked: keys that were probed before their transaction");
        self.finish_posting(session, transaction, inserted).await
    }

    async fn finish_posting(
        &self,
        session: &mut Session,
        transaction: Transaction,
        inserted: Vec<Name>,
    ) -> Result<()> {
        session.commit(transaction).await.into_result()?;
        for name in inserted {
            self.note_posted(session, name);
        }
        Ok(())
    }

    fn note_posted(&self, session: &Session, name: Name) {
        let mut record = self.record.lock();
        let entry = record.entries.entry(name).or_default();
        let was_there = entry.posted.is_some() || name.1 < HISTORY;
        ensure!(entry.voiding || !was_there, RepliesStayTrue, "{name:?} was inserted twice");
        // A void that began meanwhile may have come first.
        *entry = Entry { posted: Some(session.now()), voided: None, ..*entry };
        session.world.events.count("checked: new keys of an old ledger");
    }

    /// Gives an entry another value or deletes it, perhaps so slowly that its leaf is evicted meanwhile.
    async fn change(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let [entries, index] = self.open(session, &mut transaction).await?;
        let (name, voids) = (self.old_name(&mut session.rng), session.rng.chance(0.4));
        let key = key(name);
        if transaction.lock_row(entries, &key, RowLock::Update, Wait::Block).await?.is_none() {
            return Ok(());
        }
        if voids {
            self.record.lock().entries.entry(name).or_default().voiding = true;
            transaction.delete(entries, &key).await?;
            transaction.write_unlocked(index, &key, None).await?;
        } else {
            transaction.put(entries, &key, &self.value(name, &mut session.rng)).await?;
        }
        session.dawdle().await;
        match session.commit(transaction).await {
            // Only the history is never inserted again by a client that has already begun to.
            Verdict::Committed if voids && name.1 < HISTORY => {
                self.record.lock().entries.entry(name).or_default().voided = Some(session.now());
                Ok(())
            }
            verdict => verdict.into_result(),
        }
    }

    async fn look_up(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let Some(tree) = find_tree(&mut transaction, &snapshot, TREES[0]).await? else {
            return Ok(());
        };
        let name = self.old_name(&mut session.rng);
        session.dawdle().await;
        let found = transaction.get(&snapshot, tree, &key(name)).await?.is_some();
        transaction.ticket().wait().await?;
        let entry = self.record.lock().entries.get(&name).copied().unwrap_or_default();
        let wanted = entry.must_exist(owed_before);
        ensure!(wanted != Some(!found), RepliesStayTrue, "{name:?} should exist: {wanted:?}");
        Ok(())
    }

    /// Looks for some entries twice in one snapshot, with time between for their leaves to be split and
    /// evicted. A filter that is made meanwhile must not answer for that snapshot.
    async fn look_up_twice(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, _) = session.first_snapshot(&mut transaction)?;
        let Some(tree) = find_tree(&mut transaction, &snapshot, TREES[0]).await? else {
            return Ok(());
        };
        let mut found = Vec::new();
        for _ in 0..ACCOUNTS {
            let name = self.old_name(&mut session.rng);
            found.push((name, transaction.get(&snapshot, tree, &key(name)).await?));
        }
        session.world.sim.sleep(Duration::from_millis(session.rng.range(100..1500))).await;
        for (name, earlier) in found {
            let later = transaction.get(&snapshot, tree, &key(name)).await?;
            ensure!(later == earlier, WholeTransactions, "{name:?} changed within one snapshot");
        }
        Ok(())
    }

    /// Compares both trees with each other and with the replies, and each summary with its leaf.
    async fn compare(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let mut names = Vec::new();
        for tree in TREES {
            let Some(tree) = find_tree(&mut transaction, &snapshot, tree).await? else {
                return Ok(());
            };
            let stretch = transaction.check_pages(&snapshot, tree, &[], usize::MAX).await?;
            let bad_page = match (stretch.end, stretch.bad_page) {
                (Some(end), None) => {
                    transaction.check_pages(&snapshot, tree, &end, 1).await?.bad_page
                }
                (_, bad_page) => bad_page,
            };
            ensure!(bad_page.is_none(), SummariesHold, "{bad_page:?}");
            let rows = scan(session, &mut transaction, &snapshot, Some(tree), &[]).await?;
            let sound = rows.iter().all(|(key, value)| Self::is_sound(name_of(key), value));
            ensure!(sound, PageBytes, "an entry is garbled");
            names.push(rows.iter().map(|(key, _)| name_of(key)).collect::<Vec<_>>());
        }
        transaction.ticket().wait().await?;

        ensure!(names[0] == names[1], WholeTransactions, "the entries differ from their index");
        for (name, entry) in &self.record.lock().entries {
            let (found, wanted) =
                (names[0].binary_search(name).is_ok(), entry.must_exist(owed_before));
            ensure!(wanted != Some(!found), RepliesStayTrue, "{name:?} should exist: {wanted:?}");
        }
        session.world.events.count("checked: summaries of leaves");
        Ok(())
    }
}

impl Workload for Entries {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        // Only the writer has filters, so it is the one to be asked twice.
        if session.rng.chance(0.05) {
            Box::pin(self.look_up_twice(session))
        } else if self.foresees && session.wants_group() {
            Box::pin(self.post_in_group(session))
        } else if self.foresees && session.rng.chance(0.3) {
            Box::pin(self.post_foreseen(session))
        } else if session.rng.chance(0.8) {
            Box::pin(self.post(session))
        } else {
            Box::pin(self.change(session))
        }
    }

    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>> {
        if everything { Box::pin(self.compare(session)) } else { Box::pin(self.look_up(session)) }
    }
}
