//! Rows whose columns are updated and read separately, so that replies pass over some commits (R2).
//!
//! A card has a few columns, and each counts its own updates. Whatever version of a column a client
//! is shown must stay that column's version of that number, whichever failovers follow.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_engine::{
    Columns, Error, Isolation, Result, RowLock, Ticket, Transaction, TreeId, Wait,
};
use ledgerline_host::BoxFuture;
use parking_lot::Mutex;

use super::Workload;
use super::session::{Session, find_tree, number, open_tree};

const NAME: &str = "cards";
const CARDS: u8 = 2;
const COLUMNS: usize = 3;
const VERSION_BYTES: usize = 16;
const MAX_PIPELINED: usize = 4;

/// One column's value.
#[derive(Clone, Copy, Debug, Default)]
struct Version {
    updates: u64,
    /// The id of the last of those updates.
    id: u64,
}

/// A card that has no row yet is the default one.
type Card = [Version; COLUMNS];

/// For each count of a column's updates that was shown: the update's id, and when that first was.
type Shown = BTreeMap<u64, (u64, Duration)>;

/// An update that has been ordered, with the card as it was found and as it was left.
struct Commit {
    key: u8,
    found: Card,
    card: Card,
    ticket: Ticket,
}

#[derive(Default)]
pub struct Cards {
    last_id: AtomicU64,
    shown: Mutex<[[Shown; COLUMNS]; CARDS as usize]>,
}

impl Cards {
    /// Runs a few transactions without waiting for their commits, as a pipelining client does. So
    /// each reads what is not durable yet.
    async fn pipeline(&self, session: &mut Session) -> Result<()> {
        let mut commits = Vec::new();
        for _ in 0..=session.rng.below(MAX_PIPELINED) {
            let commit = self.update(session, &commits).await?;
            commits.push(commit);
            if session.rng.chance(0.3) {
                let column = draw_column(session);
                self.read_and_show(session, column, &commits).await?;
            }
        }
        for Commit { key, card, ticket, .. } in commits {
            session.acknowledge(ticket).await.into_result()?;
            (0..COLUMNS)
                .for_each(|at| self.show(session, (key, at), card[at], Duration::ZERO, &[]));
        }
        Ok(())
    }

    /// Updates a card's columns in statements that show nothing, and may read one after.
    async fn update(&self, session: &mut Session, earlier: &[Commit]) -> Result<Commit> {
        let mut transaction = session.client.begin(Isolation::ReadCommitted);
        let tree = open_tree(&mut transaction, NAME).await?;
        let key = session.rng.below(CARDS.into()) as u8;
        let (found, mut card) = self.bump(session, &mut transaction, tree, key).await?;
        if session.rng.chance(0.5) {
            card = self.bump(session, &mut transaction, tree, key).await?.1;
        }
        if session.rng.chance(0.5) {
            let column = draw_column(session);
            read_column(session, &mut transaction, Some(tree), column).await?;
            transaction.ticket_for_rows().wait().await?;
            // A column that has been assigned may have been computed from the whole card.
            let was_assigned = card[column].id != found[column].id;
            for at in (0..COLUMNS).filter(|&at| at == column || was_assigned) {
                self.show(session, (key, at), found[at], Duration::ZERO, earlier);
            }
        }
        Ok(Commit { key, found, card, ticket: session.order(transaction).await? })
    }

    /// Updates one column. Returns the card as it was, and as it is.
    async fn bump(
        &self,
        session: &mut Session,
        transaction: &mut Transaction,
        tree: TreeId,
        key: u8,
    ) -> Result<(Card, Card)> {
        let row = transaction.lock_row(tree, &[key], RowLock::NoKeyUpdate, Wait::Block).await?;
        let (old, column) = (decode(row.as_deref()), draw_column(session));
        let mut new = old;
        let id = self.last_id.fetch_add(1, Relaxed) + 1;
        new[column] = Version { updates: old[column].updates + 1, id };
        let value = new.map(|it| [it.updates.to_be_bytes(), it.id.to_be_bytes()]);
        let value = value.as_flattened().as_flattened();
        if row.is_some() {
            transaction.update(tree, &[key], value, Columns::from_iter([column])).await?;
        } else if transaction.insert(tree, &[key], value).await?.is_some() {
            return Err(Error::ConcurrentUpdate);
        }
        transaction.defer_reads();
        Ok((old, new))
    }

    async fn check(&self, session: &mut Session, everything: bool) -> Result<()> {
        let columns = if everything { (0..COLUMNS).collect() } else { vec![draw_column(session)] };
        for column in columns {
            self.read_and_show(session, column, &[]).await?;
        }
        session.world.events.count("checked: cards");
        Ok(())
    }

    async fn read_and_show(
        &self,
        session: &mut Session,
        column: usize,
        earlier: &[Commit],
    ) -> Result<()> {
        let mut transaction = session.begin();
        let (snapshot, fresh_as_of) = session.first_snapshot(&mut transaction)?;
        let tree = find_tree(&mut transaction, &snapshot, NAME).await?;
        let versions = read_column(session, &mut transaction, tree, column).await?;
        transaction.ticket().wait().await?;
        for (key, version) in (0..).zip(versions) {
            self.show(session, (key, column), version, fresh_as_of, earlier);
        }
        Ok(())
    }

    /// Judges a version that a client has been shown. It must be no older than any that was shown
    /// before `fresh_as_of`. If one of the client's `earlier` commits made it, that must be durable.
    fn show(
        &self,
        session: &Session,
        (key, column): (u8, usize),
        it: Version,
        fresh_as_of: Duration,
        earlier: &[Commit],
    ) {
        for Commit { found, card, ticket, .. } in earlier {
            let is_its_own = card[column].id == it.id && found[column].id != it.id;
            let is_in_flight = is_its_own && ticket.check().is_none();
            ensure!(!is_in_flight, RepliesStayTrue, "{it:?} was shown before it was durable");
        }
        let shown = &mut self.shown.lock()[usize::from(key)][column];
        let (id, _) = *shown.entry(it.updates).or_insert((it.id, session.now()));
        ensure!(id == it.id, RepliesStayTrue, "card {key}, column {column}: {it:?} was {id}");
        let newer = shown.range(it.updates + 1..).find(|(_, (_, time))| *time < fresh_as_of);
        ensure!(newer.is_none(), Freshness, "card {key}, column {column}: {it:?} after {newer:?}");
    }
}

fn draw_column(session: &mut Session) -> usize {
    session.rng.below(COLUMNS)
}

fn decode(row: Option<&[u8]>) -> Card {
    let Some(row) = row else { return Card::default() };
    std::array::from_fn(|column| {
        let bytes = &row[column * VERSION_BYTES..];
        Version { updates: number(bytes), id: number(&bytes[VERSION_BYTES / 2..]) }
    })
}

/// Reads one column of every card in one statement.
async fn read_column(
    session: &mut Session,
    transaction: &mut Transaction,
    tree: Option<TreeId>,
    column: usize,
) -> Result<[Version; CARDS as usize]> {
    let mut versions = [Version::default(); CARDS as usize];
    let Some(tree) = tree else { return Ok(versions) };
    let (snapshot, columns) = (transaction.statement()?, Columns::from_iter([column]));
    for (key, version) in (0..).zip(&mut versions) {
        let row = transaction.get_columns(&snapshot, tree, &[key], columns).await?;
        *version = decode(row.as_deref())[column];
    }
    // The commits that were read may move from the overlay into the pages before the reply is due.
    session.dawdle().await;
    transaction.release_old_view();
    Ok(versions)
}

impl Workload for Cards {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.pipeline(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.check(session, everything))
    }
}
