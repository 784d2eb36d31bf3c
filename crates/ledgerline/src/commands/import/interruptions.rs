//! The signals after which `--finish` must still undo what it has begun.

use anyhow::anyhow;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::node::Signals;

pub struct Interruptions {
    stop: Signals,
    quit: Signal,
    /// `None` under `nohup`, whose effect a handler would end.
    hangup: Option<Signal>,
}

impl Interruptions {
    pub fn watch() -> std::io::Result<Interruptions> {
        let hangup = Some(SignalKind::hangup()).filter(|&kind| !is_ignored(kind));
        Ok(Interruptions {
            stop: Signals::watch()?,
            quit: signal(SignalKind::quit())?,
            hangup: hangup.map(signal).transpose()?,
        })
    }

    pub async fn unless<T>(
        &mut self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            _ = self.stop.next() => {}
            _ = self.quit.recv() => {}
            Some(()) = async { self.hangup.as_mut()?.recv().await } => {}
            outcome = work => return outcome,
        }
        Err(anyhow!("interrupted"))
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (kind.as_raw_value() - 1)) != 0)
}
