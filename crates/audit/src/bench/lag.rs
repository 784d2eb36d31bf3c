//! The time from a payment's acknowledgment until a replica shows it. One clock times both ends,
//! and the figure includes the round trip of the read that found it, so it is an upper bound.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::broadcast;

use super::schedule::Timer;
use super::tally::Meter;
use crate::client::{Connection, Error, Target};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_micros(500);
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// Samples queue behind a slow replica, rather than being skipped, which would hide its lag.
const MAX_QUEUED_SAMPLES: usize = 4096;
const MAX_SAMPLES_ASKED: usize = 64;

pub(super) struct Sampler {
    next: Mutex<Instant>,
    samples: broadcast::Sender<(i64, Instant)>,
}

impl Sampler {
    pub(super) fn new() -> Self {
        Self {
            next: Mutex::new(Instant::now()),
            samples: broadcast::Sender::new(MAX_QUEUED_SAMPLES),
        }
    }

    pub(super) fn offer(&self, payment: i64, acknowledged: Instant) {
        if let Some(mut next) = self.next.try_lock().filter(|next| acknowledged >= **next) {
            *next = acknowledged + SAMPLE_INTERVAL;
            self.samples.send((payment, acknowledged)).ok();
        }
    }

    /// Watches one replica until cancelled. Time in which it cannot be reached is not lag.
    pub(super) async fn watch(self: Arc<Self>, target: Target, replica: String, meter: Arc<Meter>) {
        loop {
            let Err(_) = self.probe(&target, &replica, &meter).await;
            meter.of(0).reconnects += 1;
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn probe(
        &self,
        target: &Target,
        replica: &str,
        meter: &Meter,
    ) -> Result<Infallible, Error> {
        let mut connection = Connection::open(target, replica).await?;
        connection.prepare(&["SELECT 1 FROM payments WHERE id = $1"]).await?;
        let (timer, mut samples) = (Timer::new()?, self.samples.subscribe());
        // All are asked for at once. In turn they would queue wherever a read takes longer than the interval.
        let mut unseen: Vec<(i64, Instant)> = Vec::new();
        loop {
            match unseen.first() {
                // Ever less often, keeping the error within a twentieth of the lag.
                Some(&(_, oldest)) => {
                    let lag = Instant::now() - oldest;
                    timer.until(Instant::now() + POLL_INTERVAL.max(lag / 20)).await;
                }
                None => unseen.extend(samples.recv().await),
            }
            let room = MAX_SAMPLES_ASKED - unseen.len();
            unseen.extend(std::iter::from_fn(|| samples.try_recv().ok()).take(room));
            unseen.iter().for_each(|&(payment, _)| connection.call(0, &[payment]));
            for sample @ (_, acknowledged) in std::mem::take(&mut unseen) {
                let reply = connection.reply().await?;
                let (mut tally, now) = (meter.of(0), Instant::now());
                if reply.error.is_none() && reply.rows == 1 {
                    tally.done += 1;
                    tally.waited(now - acknowledged);
                    meter.answered(&mut tally, now);
                } else {
                    tally.refused += u64::from(reply.error.is_some());
                    unseen.push(sample);
                }
            }
        }
    }
}
