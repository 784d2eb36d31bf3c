//! Payments, as Farepath makes them: a row under the request's id, a debit, a credit, and a fee to
//! one hot account. A request whose outcome is unknown is sent again, and must count once.

mod grouped;

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_engine::{Error, Result, RowLock, Transaction, TreeId, Wait};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, Verdict, find_tree, number, open_tree, padded, prefetch_keys, scan};

/// The account whose balance counts the payments. It is locked last, and so held briefly.
const FEE_ACCOUNT: u64 = 1 << 40;

pub struct Transfers {
    /// The names of the accounts' tree and the payments'.
    names: [&'static str; 2],
    accounts: u64,
    padding: usize,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// The requests, indexed by their ids.
    requests: Vec<Request>,
    /// Requests that have been sent, and may be sent again.
    unanswered: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct Request {
    /// Commits tried and not refused.
    open_attempts: u32,
    committed: bool,
    /// When a reply first said that it had been paid.
    paid_by: Option<Duration>,
}

impl Transfers {
    pub fn draw(rng: &mut Rng) -> Self {
        Self {
            names: ["accounts", "payments"],
            accounts: *rng.pick(&[2, 10, 300]),
            padding: *rng.pick(&[0, 100, 1000]),
            record: Mutex::default(),
        }
    }

    pub fn named(self, names: [&'static str; 2]) -> Self {
        Self { names, ..self }
    }

    /// What the request adds to each account, in locking order.
    fn postings(&self, id: u64) -> [(u64, i64); 3] {
        let mut rng = Rng::new(id);
        let (rider, fare) = (rng.range(0..self.accounts), rng.range(1..1000) as i64);
        let driver = (rider + rng.range(1..self.accounts)) % self.accounts;
        let mut postings = [(rider, -fare - 1), (driver, fare), (FEE_ACCOUNT, 1)];
        postings.sort_unstable();
        postings
    }

    fn account_row(&self, balance: i64) -> Vec<u8> {
        [&balance.to_be_bytes()[..], &vec![7; self.padding]].concat()
    }

    async fn post(
        &self,
        transaction: &mut Transaction,
        tree: TreeId,
        account: u64,
        amount: i64,
    ) -> Result<()> {
        let (key, _statement) = (account.to_be_bytes(), transaction.statement()?);
        let row = |balance| self.account_row(balance);
        match transaction.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await? {
            Some(found) => transaction.put(tree, &key, &row(number(&found) as i64 + amount)).await,
            None => transaction
                .insert(tree, &key, &row(amount))
                .await?
                .map_or(Ok(()), |_| Err(Error::ConcurrentUpdate)),
        }
    }

    async fn pay(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let payments = open_tree(&mut transaction, self.names[1]).await?;
        let accounts = open_tree(&mut transaction, self.names[0]).await?;
        let id = self.record.lock().next_request(&mut session.rng);
        if id.is_multiple_of(2) {
            let rows = self.postings(id).map(|(account, _)| (accounts, account));
            let rows = rows.into_iter().chain([(payments, id)]);
            prefetch_keys(&mut transaction, rows.map(|(tree, key)| (tree, key.to_be_bytes())));
        }
        if transaction
            .insert(payments, &id.to_be_bytes(), &padded(id, self.padding))
            .await?
            .is_some()
        {
            // R2: "duplicate key" tells the client that it has paid.
            transaction.ticket().wait().await?;
            self.record.lock().note_paid(session.now(), id);
            session.world.events.count("checked: repeated payments");
            return Ok(());
        }
        for (account, amount) in self.postings(id) {
            self.post(&mut transaction, accounts, account, amount).await?;
        }
        self.record.lock().requests[id as usize].open_attempts += 1;
        let verdict = session.commit(transaction).await;
        self.note_verdict(session, id, verdict)
    }

    fn note_verdict(&self, session: &Session, id: u64, verdict: Verdict) -> Result<()> {
        let mut record = self.record.lock();
        let request = &mut record.requests[id as usize];
        match verdict {
            Verdict::Committed => {
                ensure!(!request.committed, RepliesStayTrue, "payment {id} was acknowledged twice");
                request.committed = true;
                record.note_paid(session.now(), id);
            }
            Verdict::Refused(_) => request.open_attempts -= 1,
            Verdict::Unknown => {}
        }
        verdict.into_result()
    }

    /// A report on one snapshot, which may take seconds.
    async fn report(&self, session: &mut Session, everything: bool) -> Result<()> {
        // Read the balances, and the payments too if `everything`, in one snapshot.
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let accounts = find_tree(&mut transaction, &snapshot, self.names[0]).await?;
        let payments =
            find_tree(&mut transaction, &snapshot, self.names[1]).await?.filter(|_| everything);
        let accounts = scan(session, &mut transaction, &snapshot, accounts, &[]).await?;
        let payments = scan(session, &mut transaction, &snapshot, payments, &[]).await?;
        transaction.ticket().wait().await?;

        // Transfers make no money, so the balances must add up to zero.
        let mut balances: std::collections::BTreeMap<u64, i64> =
            accounts.iter().map(|(key, row)| (number(key), number(row) as i64)).collect();
        let sum: i64 = balances.values().sum();
        ensure!(sum == 0, WholeTransactions, "the balances add up to {sum}");
        let paid = balances.get(&FEE_ACCOUNT).map_or(0, |&fees| fees as usize);
        session.note_shown(self.names[1], paid as u64);

        // The snapshot must count every payment that was acknowledged early enough.
        let mut record = self.record.lock();
        let requests = (0..).zip(&record.requests);
        let owed: Vec<u64> = requests
            .filter(|(_, it)| it.paid_by.is_some_and(|at| at < owed_before))
            .map(|(id, _)| id)
            .collect();
        ensure!(
            paid >= owed.len(),
            Freshness,
            "{paid} payments shown, of {} made by {owed_before:?}",
            owed.len()
        );
        session.world.events.count("checked: reports on balances");
        if !everything {
            return Ok(());
        }
        // Each of those payments must be there, and the payments must explain every balance.
        let ids: BTreeSet<u64> = payments.iter().map(|(key, _)| number(key)).collect();
        for id in owed {
            ensure!(
                ids.contains(&id),
                RepliesStayTrue,
                "payment {id} was acknowledged, and is gone"
            );
        }
        for id in ids {
            record.note_paid(session.now(), id);
            for (account, amount) in self.postings(id) {
                *balances.entry(account).or_default() -= amount;
            }
        }
        balances.retain(|_, unexplained| *unexplained != 0);
        ensure!(balances.is_empty(), WholeTransactions, "the payments do not explain {balances:?}");
        Ok(())
    }
}

impl Record {
    fn next_request(&mut self, rng: &mut Rng) -> u64 {
        if let Some(&id) = self.unanswered.iter().nth(rng.below(2 * self.unanswered.len())) {
            return id;
        }
        let id = self.requests.len() as u64;
        self.requests.push(Request::default());
        self.unanswered.insert(id);
        id
    }

    fn note_paid(&mut self, now: Duration, id: u64) {
        let request = &mut self.requests[id as usize];
        ensure!(request.open_attempts > 0, RepliesStayTrue, "payment {id} was refused, yet made");
        request.paid_by.get_or_insert(now);
        self.unanswered.remove(&id);
    }
}

impl Workload for Transfers {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        match session.wants_group() {
            true => Box::pin(self.pay_in_group(session)),
            false => Box::pin(self.pay(session)),
        }
    }

    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>> {
        match !everything && session.wants_group() {
            true => Box::pin(self.look_up_in_group(session)),
            false => Box::pin(self.report(session, everything)),
        }
    }
}
