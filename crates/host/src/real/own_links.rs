//! Links that a dedicated thread reads itself.
//!
//! An acknowledgment of a batch would otherwise wake a network thread, which may wake a second one, and then
//! wakes the leader. Here the leader's thread sleeps on the sockets, so a reply wakes one thread, and those
//! that come while it is awake wake none. The link's task still connects, and writes what is left to it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::ring;

/// Tags the eventfd's events. A socket's tag is its key in `readers`.
const WAKE_UP: u64 = 0;
/// So many sockets are read before the thread's task has its turn again.
const SOCKETS_PER_TURN: usize = 64;

thread_local! {
    static OF_THIS_THREAD: OnceCell<Arc<OwnLinks>> = const { OnceCell::new() };
}

/// Reads a socket that is ready, and says whether to go on watching it.
type Reader = Arc<dyn Fn() -> bool + Send + Sync>;

pub(super) struct OwnLinks {
    epoll: OwnedFd,
    /// Written by another thread to end a wait. It is edge-triggered, and so is never read.
    wake_up: Arc<OwnedFd>,
    watched: Mutex<Watched>,
}

#[derive(Default)]
struct Watched {
    last_tag: u64,
    readers: BTreeMap<u64, (Arc<dyn AsFd + Send + Sync>, Reader)>,
}

/// The thread watches a socket until this is dropped.
pub(super) struct Watch<'a>(&'a OwnLinks, u64);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.0.forget(self.1);
    }
}

impl OwnLinks {
    /// Gives `None` unless this is a dedicated thread, which has the descriptors to spare. A thread can sleep
    /// on only one thing, so it cannot have a ring as well.
    pub fn of_this_thread() -> Option<Arc<Self>> {
        OF_THIS_THREAD.with(|own| {
            if own.get().is_none() {
                let opened = Self::open().ok().filter(|_| ring::give_up())?;
                own.get_or_init(|| Arc::new(opened));
            }
            own.get().cloned()
        })
    }

    /// This thread's links, while some network or link has a share in them.
    pub fn in_use() -> Option<Arc<Self>> {
        OF_THIS_THREAD.with(|own| own.get().filter(|own| Arc::strong_count(own) > 1).cloned())
    }

    fn open() -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let wake_up = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        epoll::add(&epoll, &wake_up, EventData::new_u64(WAKE_UP), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, wake_up, watched: Mutex::default() })
    }

    pub fn wake_up(&self) -> &Arc<OwnedFd> {
        &self.wake_up
    }

    /// Has the thread call `read` whenever the socket is readable or has failed. Any thread may call this.
    pub fn watch(
        &self,
        socket: Arc<dyn AsFd + Send + Sync>,
        read: impl Fn() -> bool + Send + Sync + 'static,
    ) -> io::Result<Watch<'_>> {
        let mut watched = self.watched.lock();
        watched.last_tag += 1;
        let tag = watched.last_tag;
        epoll::add(&self.epoll, socket.as_fd(), EventData::new_u64(tag), EventFlags::IN)?;
        watched.readers.insert(tag, (socket, Arc::new(read)));
        Ok(Watch(self, tag))
    }

    fn forget(&self, tag: u64) {
        let forgotten = self.watched.lock().readers.remove(&tag);
        if let Some((socket, _)) = forgotten {
            epoll::delete(&self.epoll, socket.as_fd()).ok();
        }
    }

    /// Sleeps until a socket is ready, the eventfd is written or `limit` has passed, which is rounded up to a
    /// millisecond. Then calls `on_waking`, and reads the sockets that are ready.
    pub fn wait_and_read(&self, limit: Option<Duration>, on_waking: impl FnOnce()) {
        // A longer limit would take a system call that older kernels lack.
        let limit = limit.and_then(|it| Timespec::try_from(it.min(Duration::from_secs(60))).ok());
        let mut events = [MaybeUninit::<Event>::uninit(); SOCKETS_PER_TURN];
        let ready = epoll::wait(&self.epoll, &mut events, limit.as_ref());
        on_waking();
        // The only error to expect is that of a signal, which ends the wait as a wake-up does.
        let Ok((ready, _)) = ready else { return };
        for tag in ready.iter().map(|event| event.data.u64()) {
            let reader = self.watched.lock().readers.get(&tag).map(|(_, read)| read.clone());
            if reader.is_some_and(|read| !read()) {
                self.forget(tag);
            }
        }
    }
}
