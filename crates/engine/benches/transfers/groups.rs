//! Transfers that commit in groups, which reach the applier as a few commits of many sorted rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_engine::{Engine, Group, Isolation, Purpose, Result, Ticket, Transaction, TreeId};

use tokio::sync::Semaphore;

use super::{Load, OLD_ENTRIES, Options, legs_of, noise_of};

/// A group is checked against every commit since it began, so only a few run at a time.
static RUNNING: Semaphore = Semaphore::const_new(6);

/// Makes groups of transfers with rising ids until it is stopped.
pub async fn pay(engine: Arc<Engine>, trees: [TreeId; 3], options: Options, load: Arc<Load>) {
    let client = engine.connect(0);
    let (mut transaction, mut group) = (client.begin(Isolation::ReadCommitted), Group::default());
    while !load.is_stopped.load(Relaxed) {
        let running = RUNNING.acquire().await;
        let first = load.started.fetch_add(options.group, Relaxed);
        transaction.restart(Isolation::ReadCommitted);
        let ticket = pay_group(&mut group, &mut transaction, trees, options, first).await;
        drop(running);
        ticket.expect("nothing can fail").wait().await.expect("the writer stays");
    }
}

async fn pay_group(
    group: &mut Group,
    transaction: &mut Transaction,
    trees: [TreeId; 3],
    options: Options,
    first: u64,
) -> Result<Ticket> {
    group.begin(transaction, false)?;
    let name_rows = |number| {
        let (id, legs) = (OLD_ENTRIES + number, legs_of(number, options));
        let mut row = |tree, key: &[u8]| group.row(tree, key, Purpose::UncheckedWrite);
        let entries = legs.map(|it| row(trees[2], [it, id].map(u64::to_be_bytes).as_flattened()));
        let transfer = row(trees[1], &id.to_be_bytes());
        let accounts = legs.map(|it| group.row(trees[0], &it.to_be_bytes(), Purpose::Read));
        (noise_of(id, legs), transfer, entries, accounts)
    };
    let calls: Vec<_> = (first..first + options.group).map(name_rows).collect();
    group.read_cached()?;
    for (noise, transfer, entries, accounts) in calls {
        let mut balance = *b"an account\0\0\0\0";
        balance[10..13].copy_from_slice(&noise[0][5..]);
        let rows = std::iter::once((transfer, &noise.as_flattened()[..20]))
            .chain(entries.map(|row| (row, &noise[0][5..])))
            .chain(accounts.map(|row| (row, &balance[..])));
        let written = rows.map(|(row, value)| group.write_unlocked(row, Some(value)));
        let is_kept = written.collect::<Result<(), _>>().is_ok();
        group.end_call(is_kept);
    }
    group.check(transaction).await?;
    let ticket = group.commit(transaction)?.expect("it has relied on no row");
    group.end(transaction);
    Ok(ticket)
}
