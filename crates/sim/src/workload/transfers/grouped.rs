//! The same payments and look-ups as the calls of groups, beside the ordinary ones.

use ledgerline_engine::{Columns, Group, Purpose, Result, RowLock, StoredRow, TreeId, Unavailable};

use super::{FEE_ACCOUNT, Transfers};
use crate::workload::groups::{self, Calls};
use crate::workload::session::{Session, find_tree, number, padded};

struct Payments<'a> {
    workload: &'a Transfers,
    accounts: TreeId,
    payments: TreeId,
    /// Each call's request, and whether its last run found that paid already.
    requests: Vec<(u64, bool)>,
}

impl Calls for Payments<'_> {
    fn count(&self) -> usize {
        self.requests.len()
    }

    fn run(&mut self, call: usize, group: &mut Group) -> Result<(), Unavailable> {
        let (workload, id) = (self.workload, self.requests[call].0);
        let payment = group.row(self.payments, &id.to_be_bytes(), Purpose::Insert);
        let postings = workload.postings(id).map(|(account, amount)| {
            (group.row(self.accounts, &account.to_be_bytes(), Purpose::Read), amount)
        });
        group.lock(payment, RowLock::NoKeyUpdate)?;
        self.requests[call].1 = group.exists(payment)?;
        if self.requests[call].1 {
            return Ok(());
        }
        group.put(payment, &padded(id, workload.padding))?;
        postings.iter().for_each(|&(row, _)| group.need(row));
        for (row, amount) in postings {
            let amends = !id.is_multiple_of(4);
            let found = if amends { group.get_to_amend(row)? } else { group.get(row)? };
            let balance = found.map(|(_, value)| number(value) as i64);
            let value = workload.account_row(balance.unwrap_or(0) + amount);
            match balance {
                Some(_) if amends => {
                    group.amend(row, amount as u64, (&value, Columns::ALL), None)?
                }
                _ => group.put(row, &value)?,
            }
        }
        Ok(())
    }

    fn amend(&self, amount: u64, (_, old): StoredRow<'_>, value: &mut Vec<u8>) -> bool {
        value.extend(self.workload.account_row(number(old) as i64 + amount as i64));
        true
    }

    fn note_ordered(&mut self, call: usize) {
        if let (id, false) = self.requests[call] {
            self.workload.record.lock().requests[id as usize].open_attempts += 1;
        }
    }
}

/// One call that reads every balance.
struct Balances {
    tree: TreeId,
    accounts: u64,
    sum: i64,
    fees: u64,
}

impl Calls for Balances {
    fn count(&self) -> usize {
        1
    }

    fn run(&mut self, _: usize, group: &mut Group) -> Result<(), Unavailable> {
        let accounts = (0..self.accounts).chain([FEE_ACCOUNT]);
        let rows: Vec<_> =
            accounts.map(|id| group.row(self.tree, &id.to_be_bytes(), Purpose::Read)).collect();
        rows.iter().for_each(|&row| group.need(row));
        self.sum = 0;
        for row in rows {
            // The fee account comes last.
            self.fees = group.get(row)?.map_or(0, |(_, value)| number(value));
            self.sum += self.fees as i64;
        }
        Ok(())
    }
}

impl Transfers {
    pub(super) async fn pay_in_group(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        transaction.check_writable()?;
        let snapshot = transaction.statement()?;
        let accounts = find_tree(&mut transaction, &snapshot, self.names[0]).await?;
        let payments = find_tree(&mut transaction, &snapshot, self.names[1]).await?;
        let (Some(accounts), Some(payments)) = (accounts, payments) else {
            return self.pay(session).await;
        };
        let count = session.rng.range(1..8);
        let request = |_| (self.record.lock().next_request(&mut session.rng), false);
        let requests = (0..count).map(request).collect();
        let mut calls = Payments { workload: self, accounts, payments, requests };
        for (call, ticket) in groups::run(session, &mut transaction, &mut calls, false).await? {
            let (id, is_repeat) = calls.requests[call];
            if is_repeat {
                ticket.for_observer().wait().await?;
                self.record.lock().note_paid(session.now(), id);
            } else {
                let verdict = session.acknowledge(ticket).await;
                self.note_verdict(session, id, verdict)?;
            }
            session.world.events.count("checked: grouped payments");
        }
        Ok(())
    }

    pub(super) async fn look_up_in_group(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, owed_before) = session.first_snapshot(&mut transaction)?;
        let Some(tree) = find_tree(&mut transaction, &snapshot, self.names[0]).await? else {
            return Ok(());
        };
        let is_read_only = transaction.check_writable().is_err() || session.rng.chance(0.5);
        let mut call = Balances { tree, accounts: self.accounts, sum: 0, fees: 0 };
        let made = groups::run(session, &mut transaction, &mut call, is_read_only).await?;
        let Some((_, ticket)) = made.first() else { return Ok(()) };
        ticket.wait().await?;

        let Balances { sum, fees, .. } = call;
        ensure!(sum == 0, WholeTransactions, "a group's balances add up to {sum}");
        session.note_shown(self.names[1], fees);
        let record = self.record.lock();
        let paid = record.requests.iter().filter_map(|request| request.paid_by);
        let owed = paid.filter(|&at| at < owed_before).count() as u64;
        ensure!(fees >= owed, Freshness, "a group showed {fees} payments, of {owed}");
        session.world.events.count("checked: grouped look-ups");
        Ok(())
    }
}
