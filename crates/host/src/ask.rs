//! One question to an address at which anything, or nothing, may be listening.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;

use crate::{Host, Link};

const LOOK_EVERY: Duration = Duration::from_millis(20);
const LOOKS_PER_QUESTION: u32 = 10;
/// Three seconds' worth. Looks, unlike time, do not pass while the asker is paused.
const LOOKS: u32 = 150;

impl Host {
    /// The first message that comes back. `None` if the address refuses connections, or stays silent.
    pub async fn ask_address(&self, address: &str, question: Bytes) -> Option<Bytes> {
        let answer = Arc::new(OnceLock::new());
        let inbox = answer.clone();
        let link = self.network.dial(address, Arc::new(move |_: &Link, it| drop(inbox.set(it))));
        for look in 0..LOOKS {
            if look.is_multiple_of(LOOKS_PER_QUESTION) {
                link.send(question.clone());
            }
            self.sleep(LOOK_EVERY).await;
            if answer.get().is_some() || link.is_broken() {
                break;
            }
        }
        answer.get().cloned()
    }
}
