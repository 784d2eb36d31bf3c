//! List-append. A transaction appends its id to a few lists, and a reader sees where all lists end.
//! Since each append names the one before it, any reply reveals the whole history behind it, and
//! all replies of all nodes must agree on one.
//!
//! Each entry is also a row of its own, of any size, and old ones are deleted: so trees split and
//! merge, and large values come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_engine::{Error, Result, RowLock, Transaction, TreeId, Wait};
use ledgerline_host::BoxFuture;
use ledgerline_log::Lsn;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, Verdict, find_tree, number, open_tree, padded, scan};

const NAME: &str = "lists";
const HEAD: u8 = 0;
const ENTRY: u8 = 1;

pub struct Lists {
    lists: usize,
    /// How many of a list's latest entries are kept as rows.
    window: u64,
    largest_padding: usize,
    key_padding: usize,
    record: Mutex<Record>,
}

/// Where a list ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Head {
    length: u64,
    last: u64,
}

#[derive(Default)]
struct Attempt {
    /// The head of each list that was appended to, as the transaction found it.
    onto: BTreeMap<usize, Head>,
    padding: usize,
    refused: bool,
}

#[derive(Default)]
struct Record {
    /// The attempts, indexed by transaction id.
    attempts: Vec<Attempt>,
    /// Each list as replies have revealed it, with the time at which each entry was first revealed.
    revealed: BTreeMap<usize, Vec<(u64, Duration)>>,
    /// Every state shown, as the lists' lengths, by their sum.
    states: BTreeMap<u64, Vec<u64>>,
    /// Some client's position, and the sum of the lengths that it had been shown.
    carried: (Lsn, u64),
}

impl Lists {
    pub fn draw(rng: &mut Rng) -> Self {
        Self {
            lists: *rng.pick(&[1, 2, 4, 12]),
            window: *rng.pick(&[2, 20, 200]),
            largest_padding: *rng.pick(&[64, 3000, 3000, 40_000]),
            key_padding: *rng.pick(&[0, 0, 1500]),
            record: Mutex::default(),
        }
    }

    fn entry_key(&self, list: usize, index: u64) -> Vec<u8> {
        [&[ENTRY, list as u8][..], &vec![0; self.key_padding], &index.to_be_bytes()].concat()
    }

    async fn append_to(
        &self,
        transaction: &mut Transaction,
        tree: TreeId,
        list: usize,
        entry: &[u8],
    ) -> Result<Head> {
        let key = [HEAD, list as u8];
        let found = transaction.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await?;
        let head = found.as_deref().map(Head::decode).unwrap_or_default();
        let next = Head { length: head.length + 1, last: number(entry) }.encode();
        if found.is_some() {
            transaction.put(tree, &key, &next).await?;
        } else if transaction.insert(tree, &key, &next).await?.is_some() {
            return Err(Error::ConcurrentUpdate);
        }
        transaction.write_unlocked(tree, &self.entry_key(list, head.length), Some(entry)).await?;
        if let Some(old) = head.length.checked_sub(self.window) {
            transaction.delete(tree, &self.entry_key(list, old)).await?;
        }
        Ok(head)
    }

    async fn append(&self, session: &mut Session) -> Result<()> {
        let padding = self.largest_padding >> session.rng.below(8);
        let id = self.record.lock().begin(padding);
        let entry = padded(id, padding);
        let mut lists: Vec<usize> = (0..self.lists).collect();
        session.rng.shuffle(&mut lists);
        lists.truncate(1 + session.rng.below(3));
        if session.rng.chance(0.9) {
            // The rest may deadlock.
            lists.sort_unstable();
        }

        let (mut transaction, mut onto) = (session.begin(), BTreeMap::new());
        let early_results = session.rng.chance(0.2);
        transaction.set_early_results(early_results);
        transaction.use_seniority().await?;
        let tree = open_tree(&mut transaction, NAME).await?;
        for list in lists {
            let savepoint = session.rng.chance(0.1).then(|| transaction.savepoint());
            let _statement = transaction.statement()?;
            let head = self.append_to(&mut transaction, tree, list, &entry).await?;
            match savepoint {
                Some(savepoint) => transaction.rollback_to(savepoint),
                None => drop(onto.insert(list, head)),
            }
            // The statement was answered with a bare tag.
            transaction.defer_reads();
            if session.rng.chance(0.2) {
                self.show_one(session, &mut transaction, tree, &onto, early_results).await?;
            }
            session.dawdle().await;
        }
        if onto.is_empty() || session.rng.chance(0.05) {
            // R2: what a transaction saw is durable by the time that its rollback is answered.
            transaction.rollback().wait().await?;
            onto.iter()
                .for_each(|(&list, &head)| self.record.lock().reveal(session.now(), list, head));
            return Ok(());
        }

        self.record.lock().attempts[id as usize].onto = onto.clone();
        let verdict = session.commit(transaction).await;
        let mut record = self.record.lock();
        for (list, before) in onto {
            match verdict {
                Verdict::Committed => {
                    record.reveal(session.now(), list, Head { length: before.length + 1, last: id })
                }
                Verdict::Refused(error) => record.refuse(id, list, before, error),
                Verdict::Unknown => {}
            }
        }
        verdict.into_result()
    }

    /// Shows where one list ends, in the middle of a transaction that has appended `onto` some.
    async fn show_one(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
        tree: TreeId,
        onto: &BTreeMap<usize, Head>,
        early_results: bool,
    ) -> Result<()> {
        let (list, snapshot) = (session.rng.below(self.lists), transaction.statement()?);
        let found = transaction.get(&snapshot, tree, &[HEAD, list as u8]).await?;
        transaction.ticket_for_rows().wait().await?;
        let revealed = match onto.get(&list) {
            // Only the transaction's end will vouch for this one.
            Some(_) if early_results => return Ok(()),
            Some(&before) => before,
            None => found.as_deref().map(Head::decode).unwrap_or_default(),
        };
        self.record.lock().reveal(session.now(), list, revealed);
        session.world.events.count("checked: rows in an open transaction");
        Ok(())
    }

    /// Is shown a locked list early, and commits without a write. That vouches for what was shown.
    async fn lock_and_look(&self, session: &mut Session) -> Result<()> {
        let (mut transaction, list) = (session.begin(), session.rng.below(self.lists));
        transaction.set_early_results(true);
        let (tree, key) = (open_tree(&mut transaction, NAME).await?, [HEAD, list as u8]);
        let found = transaction.lock_row(tree, &key, RowLock::Update, Wait::Block).await?;
        transaction.ticket_for_rows().wait().await?;
        if transaction.has_writes() {
            // It has had to make the tree, which is the business of an append.
            return Ok(());
        }
        transaction.commit().await?.wait().await?;
        let head = found.as_deref().map(Head::decode).unwrap_or_default();
        self.record.lock().reveal(session.now(), list, head);
        session.world.events.count("checked: early results");
        Ok(())
    }

    async fn look(&self, session: &mut Session, everything: bool) -> Result<()> {
        // Sometimes wait for a position that an earlier reader carried away, which this one must
        // see.
        let mut carried = 0;
        if session.rng.chance(0.2) {
            let position;
            (position, carried) = self.record.lock().carried;
            session.client.engine().wait_for(position, Duration::from_millis(300)).await?;
        }
        // Read every list's head, and the entries of some lists, in one snapshot.
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let tree = find_tree(&mut transaction, &snapshot, NAME).await?;
        let mut heads = vec![Head::default(); self.lists];
        for (key, value) in scan(session, &mut transaction, &snapshot, tree, &[HEAD]).await? {
            heads[usize::from(key[0])] = Head::decode(&value);
        }
        let mut entries = Vec::new();
        for list in 0..self.lists {
            if everything || session.rng.chance(0.2 / self.lists as f64) {
                let prefix = &self.entry_key(list, 0)[..2 + self.key_padding];
                entries
                    .push((list, scan(session, &mut transaction, &snapshot, tree, prefix).await?));
            }
        }
        transaction.ticket().wait().await?;
        drop(transaction);

        // Check what was read against the record.
        let shown = self.record.lock().check_state(session.now(), owed_before, &heads);
        ensure!(
            shown >= carried,
            Monotonic,
            "lists: shown {shown} at a position that covers {carried}"
        );
        session.note_shown(NAME, shown);
        for (list, rows) in entries {
            self.check_entries(list, heads[list], &rows);
        }
        session.world.events.count("checked: snapshots of lists");
        // Sometimes leave this client's position for a later reader.
        if session.rng.chance(0.3) {
            let position = session.client.position().await?;
            self.record.lock().carried = (position, shown);
        }
        Ok(())
    }

    fn check_entries(&self, list: usize, head: Head, rows: &[(Vec<u8>, Vec<u8>)]) {
        let kept = head.length.saturating_sub(self.window)..head.length;
        let found: Vec<u64> = rows.iter().map(|(key, _)| number(key)).collect();
        ensure!(
            found.iter().copied().eq(kept.clone()),
            WholeTransactions,
            "list {list} has {found:?}, not {kept:?}"
        );
        let record = self.record.lock();
        for (index, (_, value)) in kept.zip(rows) {
            let (id, _) = record.revealed[&list][index as usize];
            let right = *value == padded(id, record.attempts[id as usize].padding);
            ensure!(
                right,
                WholeTransactions,
                "entry {index} of list {list} is not what transaction {id} wrote"
            );
        }
    }
}

impl Head {
    fn encode(self) -> Vec<u8> {
        [self.length.to_be_bytes(), self.last.to_be_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Self {
        Self { length: number(bytes), last: number(&bytes[8..]) }
    }
}

impl Record {
    fn begin(&mut self, padding: usize) -> u64 {
        self.attempts.push(Attempt { padding, ..Attempt::default() });
        self.attempts.len() as u64 - 1
    }

    /// A reply has shown that the list ended at `head`.
    fn reveal(&mut self, now: Duration, list: usize, mut head: Head) {
        let known = self.revealed.entry(list).or_default();
        let mut newest_first = Vec::new();
        while head.length > known.len() as u64 {
            let attempt = &self.attempts[head.last as usize];
            ensure!(
                !attempt.refused,
                RepliesStayTrue,
                "transaction {} was refused, yet committed",
                head.last
            );
            newest_first.push((head.last, now));
            head = match attempt.onto.get(&list) {
                Some(&before) if before.length + 1 == head.length => before,
                _ => violation!(
                    Isolation,
                    "list {list} shows {head:?}, which nobody tried to commit"
                ),
            };
        }
        if let Some(index) = head.length.checked_sub(1) {
            let (first, _) = known[index as usize];
            let last = head.last;
            ensure!(
                first == last,
                RepliesStayTrue,
                "entry {index} of list {list} was shown as {first}, then as {last}"
            );
        }
        known.extend(newest_first.into_iter().rev());
    }

    fn refuse(&mut self, id: u64, list: usize, before: Head, error: Error) {
        self.attempts[id as usize].refused = true;
        let entry = self.revealed.get(&list).and_then(|known| known.get(before.length as usize));
        let shown = entry.is_some_and(|&(entry, _)| entry == id);
        ensure!(
            !shown,
            RepliesStayTrue,
            "transaction {id} had been shown, and was then told: {error}"
        );
    }

    /// Checks one snapshot of all lists, and returns the sum of their lengths.
    fn check_state(&mut self, now: Duration, owed_before: Duration, heads: &[Head]) -> u64 {
        for (list, &head) in heads.iter().enumerate() {
            self.reveal(now, list, head);
            let owed = self.revealed[&list].partition_point(|&(_, at)| at < owed_before) as u64;
            ensure!(
                head.length >= owed,
                Freshness,
                "list {list} had {owed} entries by {owed_before:?}, not {head:?}"
            );
            let others = self.attempts.get(head.last as usize).filter(|_| head.length > 0);
            for (&other, before) in others.into_iter().flat_map(|attempt| &attempt.onto) {
                let whole = heads[other].length > before.length;
                ensure!(
                    whole,
                    WholeTransactions,
                    "transaction {} is in list {list} but not in {other}",
                    head.last
                );
            }
        }
        let lengths: Vec<u64> = heads.iter().map(|head| head.length).collect();
        let sum = lengths.iter().sum();
        let within = |small: &[u64], large: &[u64]| {
            small.iter().zip(large).all(|(small, large)| small <= large)
        };
        let earlier = self.states.range(..=sum).next_back().filter(|(_, it)| !within(it, &lengths));
        let later = self.states.range(sum..).next().filter(|(_, it)| !within(&lengths, it));
        if let Some((_, other)) = earlier.or(later) {
            violation!(
                WholeTransactions,
                "no one order of commits passes through {lengths:?} and {other:?}"
            );
        }
        self.states.insert(sum, lengths);
        sum
    }
}

impl Workload for Lists {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        if session.rng.chance(0.1) {
            return Box::pin(self.lock_and_look(session));
        }
        Box::pin(self.append(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.look(session, everything))
    }
}
