//! Clients that begin a transaction on a writer which is about to be deposed, and commit it much later.
//!
//! Each is shown an early result or makes an increment, so it rests on commits that are still in
//! flight. If a failover takes those back, its own commit must fail, even on the same node.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;

use super::link::Link;
use super::{LONG_PATIENCE, OPEN_TRANSACTION_SPENDERS, SPENDERS, Shared, lists, purses};
use crate::history::Level;

pub struct OpenTransactions {
    /// Nothing is sent on this. Dropping it lets the clients commit.
    holding: watch::Sender<()>,
    clients: JoinSet<()>,
}

impl OpenTransactions {
    pub(super) fn start(shared: &Arc<Shared>, node: usize) -> Self {
        let (holding, mut clients) = (watch::Sender::new(()), JoinSet::new());
        let client = || {
            let mut released = holding.subscribe();
            let link = Link::to_each_node(shared, LONG_PATIENCE).swap_remove(node);
            (shared.clone(), link, async move { drop(released.changed().await) })
        };
        for level in Level::ALL {
            for list in 0..lists::LISTS_IN_USE {
                let (shared, mut link, released) = client();
                clients.spawn(async move {
                    lists::append_early(&shared, &mut link, level, list, released).await;
                });
            }
        }
        for spender in SPENDERS..SPENDERS + OPEN_TRANSACTION_SPENDERS {
            let (shared, mut link, released) = client();
            clients.spawn(async move {
                purses::spend_once(&shared, &mut link, spender, released).await;
            });
        }
        Self { holding, clients }
    }

    /// Returns once every one of them has recorded its outcome.
    pub async fn commit(self) {
        drop(self.holding);
        self.clients.join_all().await;
    }
}
