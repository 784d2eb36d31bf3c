//! Asking other storage nodes to describe themselves, which needs no disk of our own.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_host::{BadFrames, Host, Inbox, Link};
use ledgerline_protocol::message::{Description, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::{NodeId, View, codec};
use parking_lot::Mutex;

pub struct Canvass<T> {
    host: Host,
    inbox: Inbox,
    links: BTreeMap<String, Link>,
    /// What was kept of each disk's last answer.
    pub answers: Arc<Mutex<BTreeMap<NodeId, T>>>,
}

impl<T: Send + 'static> Canvass<T> {
    pub fn new(host: &Host, keep: impl Fn(View, Description) -> T + Send + Sync + 'static) -> Self {
        let answers = Arc::new(Mutex::new(BTreeMap::new()));
        let (heard, bad_frames) = (answers.clone(), BadFrames::new(host));
        let inbox: Inbox = Arc::new(move |_, frame| {
            let reply = bad_frames.check(codec::decode(&frame));
            if let Some(Reply { from, view, body: ReplyBody::Description(description) }) = reply {
                heard.lock().insert(from, keep(view, *description));
            }
        });
        Self { host: host.clone(), inbox, links: BTreeMap::new(), answers }
    }

    /// The question or its answer may be lost.
    pub fn ask(&mut self, disk: NodeId, address: String) {
        let request = Request { to: disk, view: View::default(), body: RequestBody::Describe };
        let dial = |address: &String| self.host.network.dial(address, self.inbox.clone());
        self.links.entry(address).or_insert_with_key(dial).send(codec::encode(&request));
    }
}
