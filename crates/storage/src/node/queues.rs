//! The queues that bring work to a boot's tasks. Each task is given only the one that it serves.

use std::sync::Arc;

use crate::archiver::Order;
use crate::peer::{Calls, CopyJob, Donation};
use crate::queue::Queue;
use crate::read::Queries;

#[derive(Clone, Default)]
pub struct Queues {
    /// The reader threads take their work from this queue.
    pub queries: Arc<Queries>,
    /// The donor threads, which serve the copies of peers, take their work from this queue.
    pub donations: Arc<Queue<Donation>>,
    /// The copier takes its work from this queue.
    pub copy_jobs: Arc<Queue<CopyJob>>,
    /// The archiver, if the node has one, takes the leader's orders from this queue.
    pub archive_orders: Arc<Queue<Order>>,
    /// Takes the answers of peers to the copies that wait for them.
    pub calls: Arc<Calls>,
}

impl Queues {
    /// Ends the tasks that wait for work.
    pub fn close(&self) {
        self.queries.close();
        self.donations.close();
        self.copy_jobs.close();
        self.archive_orders.close();
    }
}
