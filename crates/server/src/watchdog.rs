//! The thread that takes an event loop away from a task that will not yield.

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

/// A poll that is seen at two ticks in a row loses its loop, so others wait one to two of these.
const TICK: Duration = Duration::from_millis(2);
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

fn watch(loops: &[Arc<EventLoop>], alarm: &Alarm, node: &SharedState, places: usize) {
    let mut seen = vec![0; loops.len()];
    let mut suspects = vec![(0, None); loops.len()];
    let mut reasons = [0; 3];
    for tick in 0.. {
        if tick % 2000 == 0 && reasons != [0; 3] {
            tracing::warn!("HANDOVERS blocked, computed, waited {:?}", std::mem::take(&mut reasons));
        }
        if alarm.is_closed.load(SeqCst) {
            return;
        }
        let mut is_idle = true;
        for ((event_loop, seen), (ticks, first)) in loops.iter().zip(&mut seen).zip(&mut suspects) {
            let turn = event_loop.turn();
            if std::mem::replace(seen, turn) != turn {
                is_idle = false;
                (*ticks, *first) = (0, None);
                if turn % 2 == 1 && ledgerline_host::race::knob('e') > 0 {
                    *first = event_loop.observe().and_then(|it| it.cpu_time());
                }
            } else if turn % 2 == 1 {
                is_idle = false;
                *ticks += 1;
                let style = ledgerline_host::race::knob('e');
                if style > 0 && *ticks < 25 {
                    let reason = match event_loop.observe().filter(|it| it.is_runnable()).and_then(|it| it.cpu_time()) {
                        None => 0,
                        Some(ran) if ran.saturating_sub(*first.get_or_insert(ran)) > TICK / 2 => 1,
                        Some(_) => 2,
                    };
                    reasons[reason] += 1;
                    // 1 hands over if blocked or computing, 2 only if computing, and 3 after 50 ms.
                    if reason == 2 || style == 4 && *ticks < 4 || style == 3 || style == 2 && reason == 0 {
                        continue;
                    }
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
            if loops.iter().zip(&seen).all(|(it, seen)| it.turn() == *seen) {
                thread::park();
            }
            alarm.is_asleep.store(false, SeqCst);
            continue;
        }
        thread::sleep(ledgerline_host::race::micros('h', TICK));
    }
}
