//! The thread that takes an event loop away from a task that will not yield.
//!
//! A thread that only waits for a core keeps its loop. Another would wait as long, and would then have to
//! compile its own copy of each statement.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use ledgerline_sql::session::SharedState;
use parking_lot::Mutex;

use crate::crowd::Crowd;
use crate::event_loop::EventLoop;
use crate::thread_observer::ThreadObserver;

/// A poll that is seen at two ticks in a row may lose its loop, so others wait one to two of these.
const TICK: Duration = Duration::from_millis(2);
/// A poll that has had a core for this long since it was first seen is computing.
const LONG_COMPUTATION: Duration = Duration::from_millis(1);
/// A statement that does not yield cannot watch its own timeout. It is looked at once in this many.
const TICKS_BETWEEN_TIMEOUTS: u64 = 5;

/// What the loops share with the watchdog, which sleeps while the server is idle.
#[derive(Default)]
pub struct Alarm {
    pub crowd: Mutex<Crowd>,
    is_asleep: AtomicBool,
    is_closed: AtomicBool,
    watchdog: OnceLock<Thread>,
}

impl Alarm {
    /// Call after starting a turn. The watchdog looks at the turns after it says that it sleeps, so
    /// one of the two sees the other.
    #[inline]
    pub fn wake_watchdog(&self) {
        if self.is_asleep.load(SeqCst)
            && self.is_asleep.swap(false, SeqCst)
            && let Some(watchdog) = self.watchdog.get()
        {
            watchdog.unpark();
        }
    }

    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        if let Some(watchdog) = self.watchdog.get() {
            watchdog.unpark();
        }
    }
}

/// Of the threads that have lost their loops, `places` compute at a time.
pub fn start(
    loops: Vec<Arc<EventLoop>>,
    alarm: Arc<Alarm>,
    node: Arc<SharedState>,
    places: usize,
) -> io::Result<()> {
    let watchdog = move || {
        alarm.watchdog.get_or_init(thread::current);
        watch(&loops, &alarm, &node, places);
        alarm.crowd.lock().disperse();
    };
    thread::Builder::new().name("sql-watchdog".into()).spawn(watchdog).map(drop)
}

/// A loop's turn, and its thread's CPU time when the watchdog first saw that turn.
#[derive(Clone, Default)]
struct Sighting {
    turn: u64,
    cpu_time: Option<Duration>,
}

impl Sighting {
    /// Says whether the thread is known neither to be blocked, nor to have computed for long since.
    fn was_only_preempted(&self, thread: &ThreadObserver) -> bool {
        let times = self.cpu_time.zip(thread.cpu_time());
        times.is_some_and(|(then, now)| now < then + LONG_COMPUTATION) && thread.is_runnable()
    }
}

fn watch(loops: &[Arc<EventLoop>], alarm: &Alarm, node: &SharedState, places: usize) {
    let mut seen = vec![Sighting::default(); loops.len()];
    for tick in 0.. {
        if alarm.is_closed.load(SeqCst) {
            return;
        }
        let mut is_idle = true;
        for (event_loop, seen) in loops.iter().zip(&mut seen) {
            let turn = event_loop.turn();
            if seen.turn != turn {
                is_idle = false;
                let poller = (turn % 2 == 1).then(|| event_loop.observer()).flatten();
                *seen = Sighting { turn, cpu_time: poller.and_then(|it| it.cpu_time()) };
            } else if turn % 2 == 1 {
                is_idle = false;
                if ledgerline_host::race::knob('e') > 0 && event_loop.observer().is_some_and(|it| seen.was_only_preempted(&it)) {
                    continue;
                }
                // If there is no thread to be had, the next tick tries again.
                if let Err(error) = event_loop.hand_over(turn) {
                    tracing::debug!(%error, "could not start a thread for a stuck event loop");
                }
            }
        }
        if loops.iter().any(|it| it.is_overrun()) {
            alarm.crowd.lock().tick(places);
            if tick % TICKS_BETWEEN_TIMEOUTS == 0 {
                node.time_out_overdue_statements();
                alarm.crowd.lock().wake_interrupted();
            }
        } else if is_idle {
            alarm.is_asleep.store(true, SeqCst);
            if loops.iter().zip(&seen).all(|(it, seen)| it.turn() == seen.turn) {
                thread::park();
            }
            alarm.is_asleep.store(false, SeqCst);
            continue;
        }
        thread::sleep(ledgerline_host::race::micros('h', TICK));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// No test computes for so long, so to this sighting its thread has had no core since.
    const WITHOUT_PROGRESS: Sighting =
        Sighting { turn: 1, cpu_time: Some(Duration::from_secs(3600)) };

    #[test]
    fn a_runnable_thread_keeps_its_loop_until_it_has_computed_for_long() {
        let this = ThreadObserver::of_this_thread().unwrap();
        assert!(WITHOUT_PROGRESS.was_only_preempted(&this));
        let then = this.cpu_time().unwrap();
        while this.cpu_time().unwrap() < then + LONG_COMPUTATION {}
        assert!(!Sighting { turn: 1, cpu_time: Some(then) }.was_only_preempted(&this));
        assert!(!Sighting { turn: 1, cpu_time: None }.was_only_preempted(&this));
    }

    #[test]
    fn a_blocked_thread_loses_its_loop_without_computing() {
        let ((sender, observers), (release, released)) = (mpsc::channel(), mpsc::channel());
        let blocked = thread::Builder::new().name("a) R (b".into()).spawn(move || {
            sender.send(ThreadObserver::of_this_thread().unwrap()).unwrap();
            released.recv().unwrap()
        });
        let observer = observers.recv().unwrap();
        while WITHOUT_PROGRESS.was_only_preempted(&observer) {
            thread::yield_now();
        }
        assert!(observer.cpu_time().is_some_and(|it| Some(it) < WITHOUT_PROGRESS.cpu_time));
        release.send(()).unwrap();
        blocked.unwrap().join().unwrap();
    }
}
