//! Finding a database node whose machine is sick, and not merely busy.
//!
//! A writer that gets a tenth of its time still answers every probe, so nobody deposes it, and yet it
//! commits at a tenth of its rate. A writer that is overloaded looks much the same, but a successor would
//! be just as overloaded. So a node counts as sick only if all of this holds:
//!
//! 1. It has shown a [`Sign`] for some seconds ([`vitals`]).
//! 2. Another database node is clearly better in that respect ([`comparison`]).
//! 3. If it is the writer, that other node has passed a [`Trial`], since any idle machine looks well.
//!
//! No promise rests on this: a wrong verdict costs a handover, or a replica's share of the reads.

pub mod comparison;
pub mod vitals;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::vitals::Vitals;

/// A trial ends after this long, which bounds what it costs the replica's own clients.
pub const TRIAL_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sign {
    /// The process waits for a processor, although it uses less than half of those that it has.
    Starved,
    /// Packets queue on the way to nearly every storage node, although there are few of them.
    NarrowLink,
    /// Packets are lost on the way to nearly every storage node.
    LossyLink,
}

impl Sign {
    pub const ALL: [Sign; 3] = [Sign::Starved, Sign::NarrowLink, Sign::LossyLink];
}

/// The verdict that a node is sick, with the measurements that it rests on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sickness {
    pub sign: Sign,
    pub vitals: Vitals,
}

impl fmt::Display for Sickness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Vitals { waiting_percent, queueing, bytes_per_second, resent_permille, .. } =
            self.vitals;
        match self.sign {
            Sign::Starved => write!(f, "starved of CPU, waiting {waiting_percent}% of the time"),
            Sign::NarrowLink => {
                let (millis, megabits) = (queueing.as_millis(), bytes_per_second as f64 * 8e-6);
                write!(f, "on a narrow link, queueing for {millis} ms at {megabits:.1} Mbit/s")
            }
            Sign::LossyLink => {
                let percent = f64::from(resent_permille) / 10.0;
                write!(f, "on a lossy link, resending {percent:.1}% of its packets")
            }
        }
    }
}

/// What a replica must show within [`TRIAL_TIME`], to prove that it could bear the writer's load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    pub id: u64,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Get this much of its processors.
    Compute { millicores: u32 },
    /// Send this much to storage, and resend no more than this share of it.
    Send { bytes: u64, most_resent_permille: u32 },
}

/// The writer's answer to a replica's vitals. Only a replica that has sent some gets one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkup {
    pub sickness: Option<Sickness>,
    pub trial: Option<Trial>,
}
