//! Reading the catalog on behalf of logins.
//!
//! A login waits only so long, and a read that is dropped loses its progress. If logins did the reading,
//! a node with no session and a catalog that takes longer than that would never let anyone in again.

use std::sync::Arc;

use ledgerline_sql::session::SharedState;
use tokio::sync::Notify;

#[derive(Default)]
pub struct CatalogReader {
    wanted: Notify,
    has_read: Notify,
}

impl CatalogReader {
    pub async fn run(self: Arc<Self>, node: Arc<SharedState>) {
        loop {
            self.wanted.notified().await;
            node.read_catalog(ledgerline_catalog::DatabaseId::FIRST).await;
            self.has_read.notify_waiters();
        }
    }

    /// Waits for a read to end, however it ends. The read goes on if this is dropped.
    pub async fn catch_up(&self) {
        let has_read = self.has_read.notified();
        self.wanted.notify_one();
        has_read.await;
    }
}
