//! The threads that have lost their event loops, and are still computing.
//!
//! There can be one for each connection. If all of them wanted a core, the threads that ship the log and
//! renew the lease would get a thousandth of one. So they take turns, and the rest wait at a checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_value::pause::Pausable;

/// How many of the watchdog's ticks a turn lasts, once its thread has woken.
const TICKS_PER_TURN: u32 = 2;

#[derive(Default)]
pub struct Crowd {
    running: Vec<Turn>,
    /// The next to run is first.
    paused: VecDeque<Arc<Pausable>>,
}

struct Turn {
    thread: Arc<Pausable>,
    /// For how many it has been seen to run.
    ticks: u32,
    /// A first turn takes no place, or a stream of learners would starve the others.
    is_first: bool,
}

impl Crowd {
    /// A learner begins with a turn: it may only have been preempted, and be nearly done.
    pub fn enter(&mut self, thread: Arc<Pausable>) {
        self.running.push(Turn { thread, ticks: 0, is_first: true });
    }

    pub fn leave(&mut self, thread: &Arc<Pausable>) {
        self.running.retain(|turn| !Arc::ptr_eq(&turn.thread, thread));
        self.paused.retain(|other| !Arc::ptr_eq(other, thread));
        thread.resume();
    }

    /// Ends the turns that are over, and starts others until `places` threads run.
    pub fn tick(&mut self, places: usize) {
        if self.running.len() <= places && self.paused.is_empty() {
            return;
        }
        self.running.retain_mut(|Turn { thread, ticks, .. }| {
            *ticks += u32::from(thread.is_running());
            if *ticks > TICKS_PER_TURN {
                thread.pause();
                self.paused.push_back(thread.clone());
            }
            *ticks <= TICKS_PER_TURN
        });
        while self.running.iter().filter(|turn| !turn.is_first).count() < places
            && let Some(thread) = self.paused.pop_front()
        {
            thread.resume();
            self.running.push(Turn { thread, ticks: 0, is_first: false });
        }
    }

    /// A statement that is cancelled, or has timed out, need not wait for its turn to end.
    pub fn wake_interrupted(&self) {
        self.paused.iter().for_each(|thread| thread.wake_if_interrupted());
    }

    /// Lets all run from now on, since nobody will give out turns any more.
    pub fn disperse(&mut self) {
        self.paused.drain(..).for_each(|thread| thread.resume());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::mpsc;
    use std::thread;

    use ledgerline_value::interrupt::interruptible;

    use super::*;

    #[test]
    fn every_thread_gets_turns_although_one_never_reaches_a_checkpoint() {
        const THREADS: usize = 5;
        let (mut crowd, turns) = (Crowd::default(), AtomicUsize::new(0));
        crowd.enter(Pausable::this_thread());
        thread::scope(|scope| {
            let (sender, entered) = mpsc::channel();
            let compute = |sender: mpsc::Sender<_>| {
                let this = Pausable::this_thread();
                this.pause();
                sender.send(this).unwrap();
                // This begins with a checkpoint.
                interruptible(|| Ok(())).unwrap();
                turns.fetch_add(1, SeqCst);
            };
            for _ in 0..THREADS {
                let sender = sender.clone();
                scope.spawn(move || compute(sender));
                crowd.paused.push_back(entered.recv().unwrap());
            }
            assert_eq!(turns.load(SeqCst), 0);
            while turns.load(SeqCst) < THREADS {
                crowd.tick(1);
                assert!(crowd.running.len() <= 2);
                thread::yield_now();
            }
        });
    }
}
