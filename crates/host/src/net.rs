//! Messages between nodes.
//!
//! A message arrives whole and undamaged or not at all. It may be lost, late, repeated or
//! overtaken, and every protocol above this one must be right in all of those cases.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

/// Bounds what one frame from a peer can make us allocate.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Either end gives up a handshake that takes longer, which bounds what unauthenticated peers can hold.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);

/// Takes each message with the link that it came on. It runs on the network's own task, so it
/// must not block. It is never called from inside [`Route::send`].
pub type Inbox = Arc<dyn Fn(&Link, Bytes) + Send + Sync>;

/// A link is one connection. A dialled link closes when its last handle is dropped.
pub type Link = Arc<dyn Route>;

pub trait Route: Send + Sync {
    /// Queues a message without waiting. False if it was dropped: the link's bounded queue is
    /// full, or the peer is known to be unreachable.
    fn send(&self, message: Bytes) -> bool;
    /// Sends as `send` does, but leaves the writing to the link. That spares the sender a large
    /// message's encryption, and takes a flood of small ones in one system call.
    fn send_soon(&self, message: Bytes) -> bool {
        self.send(message)
    }
    /// Sends each, in as few system calls as possible.
    fn send_all(&self, messages: &mut Vec<Bytes>) {
        messages.drain(..).for_each(|message| _ = self.send(message));
    }
    /// Takes the messages that have arrived, in place of the inbox, and spares the link's task a
    /// wake-up for each one that follows. Those may then wait until the next call, so the caller must
    /// call this often, until it calls `stop_polling`. Any message may still go to the inbox.
    fn poll(&self, _messages: &mut Vec<Bytes>) {}
    /// Messages go to the inbox as they arrive again, those that are waiting too.
    fn stop_polling(&self) {}
    /// Bytes accepted and not yet handed to the network.
    fn queued_bytes(&self) -> usize;
    /// Says whether the connection is known to be closed or refused. This is only a hint: silence
    /// leaves it false.
    fn is_broken(&self) -> bool;
    /// True while dialling is refused, which suggests that the peer's process is gone. A connection that
    /// merely broke does not.
    fn is_refused(&self) -> bool {
        self.is_broken()
    }
    /// What the connection has carried since this last returned something. It is `None` until the peer's
    /// machine has acknowledged more.
    fn take_transfer(&self) -> Option<Transfer> {
        None
    }
}

/// A connection's traffic over some time, as TCP saw it. Neither end's process can make it look worse
/// by being busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Transfer {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_packets: u64,
    /// Those of the sent packets that were retransmissions of lost ones.
    pub resent_packets: u64,
    /// How much longer a round trip now takes than it does on an empty link.
    pub queueing: Duration,
}

pub trait Network: Send + Sync {
    /// Accepts links at `address` for the life of the process.
    fn listen(&self, address: &str, inbox: Inbox) -> io::Result<()>;
    /// Returns a link of its own to `address`, which connects, and reconnects, in the background.
    /// Messages sent while it connects are queued. Replies go to `inbox`.
    fn dial(&self, address: &str, inbox: Inbox) -> Link;
    /// The same network for the messages that reads wait for, if it has a quicker way to receive those.
    fn urgent(&self) -> Option<Arc<dyn Network>> {
        None
    }
    /// The same network for the calling dedicated task, if its thread can read the links that it dials. The
    /// thread does so whenever the task waits, which spares each reply a hand-over from another thread.
    fn for_this_thread(&self) -> Option<Arc<dyn Network>> {
        None
    }
    /// Gives the inboxes what has arrived on such links. A task that may never have to wait must call this often.
    fn receive_now(&self) {}
}
