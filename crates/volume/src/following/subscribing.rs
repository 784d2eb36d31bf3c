//! Connecting to a writer, and what the network's thread does with its notices.
//!
//! While the follower sleeps, it lends the [`Replica`] out. The network's thread then applies small batches
//! and releases waiting requests by itself, which spares each request a hand-over.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use ledgerline_host::Link;
use ledgerline_protocol::reads::confirmation::Answer;
use ledgerline_protocol::reads::feed::Notice;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{Follower, Input, has_cut_of};
use crate::asker::{Asker, Subscription};
use crate::claim::ClaimId;
use crate::feed_inbox::{Delivery, FeedInbox};
use crate::reader::Reader;
use crate::replica::Replica;

/// More log would hold up the pages that the network's thread also receives.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Holds the replica while the follower has no use for it.
pub(super) type Loan = Mutex<Option<Box<Replica>>>;

struct Recipient {
    claim: ClaimId,
    reader: Reader,
    asker: Weak<Asker>,
    loan: Weak<Loan>,
    inputs: mpsc::UnboundedSender<Input>,
}

impl Follower<'_> {
    /// Dials the leader of `claim`, and directs this node's requests and its neighbours' batches there.
    pub(super) fn subscribe(&self, claim: ClaimId, address: &str) -> Arc<Asker> {
        let node = self.node;
        let asker = Arc::new_cyclic(|asker: &Weak<Asker>| {
            let recipient = Arc::new(Recipient {
                claim,
                reader: node.reader.clone(),
                asker: asker.clone(),
                loan: Arc::downgrade(&self.loan),
                inputs: self.inputs.clone(),
            });
            let of_feed = recipient.clone();
            let deliver = move |delivery| of_feed.handle_delivery(delivery);
            let feed = Arc::new(FeedInbox::new(node.host.clone(), claim.nonce, deliver));
            *node.feed_inbox.lock() = Arc::downgrade(&feed);
            let inbox = move |_: &Link, frame: Bytes| feed.receive_from_writer(&frame);
            let link = node.host.network.dial(address, Arc::new(inbox));
            let subscription = Subscription { link, claim: claim.nonce, reader: self.reader };
            let confirmed = move |answer| recipient.handle_confirmed(answer);
            Asker::new(asker.clone(), &node.host, subscription, confirmed)
        });
        node.reader.set_asker(&asker);
        asker
    }
}

impl Recipient {
    fn handle_delivery(&self, delivery: Delivery) {
        let is_quick = delivery.is_first() && delivery.backlog_bytes <= MAX_INLINE_BYTES;
        match delivery.notice {
            // An answer may pass the map which would show that its writer is of another history (R13).
            Ok(Notice::Answer(answer)) => {
                if let (Some(asker), Some(ours)) = (self.asker.upgrade(), self.reader.map())
                    && has_cut_of(&ours, self.claim)
                {
                    asker.handle_answer(answer, &ours.layout);
                }
            }
            // The follower meets a malformed batch again, and reports it.
            Ok(Notice::Batches { ref batches, .. })
                if is_quick
                    && self.borrow(|replica| replica.follow_all(batches).is_ok()) == Some(true) => {
            }
            _ => drop(self.inputs.send(Input::Notice(self.claim, delivery))),
        }
    }

    fn handle_confirmed(&self, answer: Answer) {
        if self.borrow(|replica| replica.handle_confirmed(&answer)).is_none() {
            let _ = self.inputs.send(Input::Confirmed(answer));
        }
    }

    /// Does `work`, unless another thread has the replica.
    fn borrow<T>(&self, work: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.loan.upgrade()?.try_lock()?.as_deref_mut().map(work)
    }
}
