//! A dedicated thread's io_uring, through which it keeps many disk reads in flight.
//!
//! Reads gather while the thread's task runs, and go to the kernel in one call when it would park.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Once};
use std::time::Duration;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode, squeue};
use rustix::event::{EventfdFlags, PollFlags, eventfd};

use super::random_reads::Read;

/// Reads in flight on one thread. More wait their turn.
const DEPTH: usize = 255;
/// Tags the completion of the poll on the eventfd. A read's tag is its slot.
const WAKE_UP: u64 = u64::MAX;

thread_local! {
    static RING: RefCell<State> = const { RefCell::new(State::Unavailable) };
}

enum State {
    /// This is no dedicated thread, or the kernel has refused.
    Unavailable,
    /// Most dedicated threads never read, so a ring is made by the first read.
    Allowed,
    Open(Box<Ring>),
}

pub(super) struct Ring {
    ring: IoUring,
    /// A read stays in its slot, and so keeps its buffer and file alive, until it has completed.
    slots: Vec<Option<Read>>,
    free: Vec<usize>,
    waiting: VecDeque<Read>,
    /// Written by another thread to end a wait for completions.
    wake_up: Arc<OwnedFd>,
    wake_up_is_polled: bool,
}

/// Lets this thread use a ring. The thread must call [`with_busy`] whenever its task is pending.
pub(super) fn allow() {
    RING.set(State::Allowed);
}

/// Leaves this thread's reads to other threads. False unless it is a dedicated thread that has made none.
pub(super) fn give_up() -> bool {
    RING.with_borrow_mut(|state| {
        let is_unused = matches!(state, State::Allowed);
        if is_unused {
            *state = State::Unavailable;
        }
        is_unused
    })
}

/// Gives the read back if this thread has no ring.
pub(super) fn start(read: Read) -> Result<(), Read> {
    RING.with_borrow_mut(|state| {
        if matches!(state, State::Allowed) {
            *state = Ring::open().map_or_else(refused, |ring| State::Open(Box::new(ring)));
        }
        let State::Open(ring) = state else { return Err(read) };
        ring.waiting.push_back(read);
        Ok(())
    })
}

fn refused(error: io::Error) -> State {
    static LOGGED: Once = Once::new();
    LOGGED.call_once(|| tracing::info!("no io_uring, so threads will read the disk: {error}"));
    State::Unavailable
}

/// Calls `act` if this thread has unfinished reads.
pub(super) fn with_busy<T>(act: impl FnOnce(&mut Ring) -> T) -> Option<T> {
    RING.with_borrow_mut(|state| match state {
        State::Open(ring) if ring.free.len() < DEPTH || !ring.waiting.is_empty() => Some(act(ring)),
        _ => None,
    })
}

impl Ring {
    fn open() -> io::Result<Self> {
        let entries = DEPTH as u32 + 1;
        // The flag spares the thread an interrupt for each completion. Linux has it since 5.19.
        let ring = IoUring::builder().setup_coop_taskrun().build(entries);
        let ring = ring.or_else(|_| IoUring::new(entries))?;
        if !ring.params().is_feature_ext_arg() {
            return Err(io::Error::other("the kernel cannot wait on a ring with a time limit"));
        }
        Ok(Self {
            ring,
            slots: (0..DEPTH).map(|_| None).collect(),
            free: (0..DEPTH).collect(),
            waiting: VecDeque::new(),
            wake_up: Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?),
            wake_up_is_polled: false,
        })
    }

    pub(super) fn wake_up(&self) -> &Arc<OwnedFd> {
        &self.wake_up
    }

    /// Submits the reads that wait. Then sleeps until one is complete, the eventfd is written or
    /// `limit` has passed.
    pub(super) fn submit_and_wait(&mut self, limit: Option<Duration>) {
        self.fill_queue();
        let submitter = self.ring.submitter();
        // After an error, such as a signal or the time limit, what was not submitted stays queued.
        let _ = match limit.map(|limit| (limit.is_zero(), Timespec::from(limit))) {
            None => submitter.submit_and_wait(1),
            Some((true, _)) => submitter.submit(),
            Some((false, limit)) => {
                submitter.submit_with_args(1, &SubmitArgs::new().timespec(&limit))
            }
        };
    }

    fn fill_queue(&mut self) {
        if !std::mem::replace(&mut self.wake_up_is_polled, true) {
            let readable = PollFlags::IN.bits().into();
            let poll = opcode::PollAdd::new(Fd(self.wake_up.as_raw_fd()), readable);
            self.push(&poll.build().user_data(WAKE_UP));
        }
        while let Some(&slot) = self.free.last()
            && let Some(read) = self.waiting.pop_front()
        {
            self.free.pop();
            let read = self.slots[slot].insert(read);
            let file = Fd(read.file.as_raw_fd());
            let offset = read.offset;
            let target = read.buffer.aligned();
            let entry = opcode::Read::new(file, target.as_mut_ptr(), target.len() as u32);
            self.push(&entry.offset(offset).build().user_data(slot as u64));
        }
    }

    #[expect(unsafe_code, reason = "io_uring has no safe way to submit")]
    fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: An entry names either the eventfd, which lives as long as the ring, or the file
        // and the heap buffer of a read in `slots`. That read is not touched until its completion
        // has been seen, and is leaked if the ring is dropped before then.
        let pushed = unsafe { self.ring.submission().push(entry) };
        pushed.expect("the queue has room for every slot and the eventfd");
    }

    /// Hands completed reads to the tasks that wait for them.
    pub(super) fn reap(&mut self) {
        for completion in self.ring.completion() {
            if completion.user_data() == WAKE_UP {
                self.wake_up_is_polled = false;
                rustix::io::read(&*self.wake_up, &mut [0; 8]).ok();
                continue;
            }
            let slot = completion.user_data() as usize;
            let read = self.slots[slot].take().expect("a completion is of a read in flight");
            self.free.push(slot);
            read.finish(usize::try_from(completion.result()).unwrap_or(0));
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // The kernel may still write to these buffers.
        self.slots.drain(..).flatten().for_each(std::mem::forget);
    }
}
