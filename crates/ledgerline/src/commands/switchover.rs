//! Moving the writer's role to another node, on purpose.
//!
//! Any one step can fail for a passing reason: the writer is slow to report, the replica is
//! redialling, the word to take over is lost with its connection, or the successor stalls for long
//! enough that another node claims the epoch. So the command looks again after each step, and goes on
//! until the role is where it was asked to be.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_volume::status::Role;
use tokio::time::{sleep, timeout};

use crate::status::control::{ControlReply, ControlRequest};
use crate::status::{NodeRole, NodeView, Observer, Status};

const SWITCHOVER_LIMIT: Duration = Duration::from_secs(15);
/// Each handover pauses commits, so a successor that keeps failing is not tried without end.
const MOST_HANDOVERS: u32 = 3;
/// A successor that has claimed no epoch by now may never have been told to.
const CLAIM_WAIT: Duration = Duration::from_secs(1);
const STORE_LIMIT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const QUICK_POLL: Duration = Duration::from_millis(10);

struct Switchover<'a> {
    observer: &'a Observer,
    /// Without `to`, any other node will do.
    from: OldWriter,
    to: Option<String>,
    started: Instant,
    handovers: u32,
}

/// The node that was the writer when the command began.
enum OldWriter {
    Known(String),
    /// Neither it nor the store answered. These are the database nodes that were silent, if any.
    Among(Vec<String>),
}

/// Whether the role has arrived, or else what stands in its way for now.
enum Progress {
    Done,
    Waiting(String),
}

pub async fn switchover(observer: &Observer, to: Option<String>) -> anyhow::Result<()> {
    // This comes first, since a look waits for a silent writer, and a failover may end meanwhile.
    let recorded = if to.is_none() { recorded_holder(observer).await } else { None };
    let mut status = observer.observe(false).await;
    super::local::check_home(observer, &status)?;
    let from = match status.writer() {
        Some(writer) if to.as_ref() == Some(&writer.name) => {
            println!("{} is the writer already", writer.name);
            return Ok(());
        }
        Some(writer) => OldWriter::Known(writer.name.clone()),
        None => recorded.map_or_else(|| OldWriter::among_silent(&status), OldWriter::Known),
    };
    let mut switchover = Switchover { observer, from, to, started: Instant::now(), handovers: 0 };
    while let Progress::Waiting(why) = switchover.step(&status).await? {
        ensure!(!switchover.time_left().is_zero(), "{why}; see `ledgerline status`");
        sleep(LOOK_EVERY).await;
        status = observer.observe(false).await;
    }
    Ok(())
}

/// Names a writer that does not answer. If it fails over meanwhile, the role must not be handed back.
async fn recorded_holder(observer: &Observer) -> Option<String> {
    let read = meta::read::<VolumeState>(&*observer.meta, VOLUME_KEY);
    Some(timeout(STORE_LIMIT, read).await.ok()?.ok()??.value.leader.name)
}

impl OldWriter {
    fn among_silent(status: &Status) -> OldWriter {
        let silent = status.nodes.iter().filter(|node| node.role == NodeRole::Replica && !node.up);
        OldWriter::Among(silent.map(|node| node.name.clone()).collect())
    }

    /// Whether the role has left it, now that `writer` is seen to have the role.
    fn is_replaced_by(&mut self, writer: &str) -> bool {
        match self {
            OldWriter::Known(name) => name != writer,
            OldWriter::Among(silent)
                if !silent.is_empty() && silent.iter().all(|it| it != writer) =>
            {
                true
            }
            OldWriter::Among(_) => {
                *self = OldWriter::Known(writer.to_owned());
                false
            }
        }
    }
}

impl Switchover<'_> {
    fn time_left(&self) -> Duration {
        SWITCHOVER_LIMIT.saturating_sub(self.started.elapsed())
    }

    /// Does what `status` calls for. An error is a refusal that waiting would not mend.
    async fn step(&mut self, status: &Status) -> anyhow::Result<Progress> {
        let Some(writer) = status.writer() else {
            return Ok(Progress::Waiting("there is no writer".to_owned()));
        };
        let has_moved = self.from.is_replaced_by(&writer.name);
        if self.to.as_ref().map_or(has_moved, |to| writer.name == *to) {
            return Ok(self.watch(writer).await);
        }

        let mut candidates: Vec<_> = match &self.to {
            Some(to) => vec![status.node(to)?],
            None => status.nodes.iter().collect(),
        };
        candidates.retain(|node| node.role == NodeRole::Replica);
        match &self.to {
            Some(to) => ensure!(!candidates.is_empty(), "{to} is not a database node"),
            None => ensure!(!candidates.is_empty(), "there is no replica to hand over to"),
        }
        let not_taken = format!("{} has not taken over", self.to.as_deref().unwrap_or("a replica"));
        if self.handovers == MOST_HANDOVERS {
            bail!("{not_taken} after {MOST_HANDOVERS} handovers; see `ledgerline status`");
        }
        // Commits are paused again only for a replica that looks well.
        if self.handovers > 0 && candidates.iter().all(|node| node.trouble.is_some()) {
            return Ok(Progress::Waiting(not_taken));
        }

        let call = ControlRequest::HandOver { to: self.to.clone() };
        Ok(match self.observer.caller.call(&writer.address, &call, SWITCHOVER_LIMIT).await {
            Some(ControlReply::HandedTo(name)) => {
                self.handovers += 1;
                self.watch(status.node(&name)?).await
            }
            Some(ControlReply::Refused(why)) => Progress::Waiting(why),
            _ => Progress::Waiting(format!("{} did not answer", writer.name)),
        })
    }

    /// Waits for `successor` to take writes, for as long as it seems to be on its way there.
    async fn watch(&self, successor: &NodeView) -> Progress {
        let (name, began) = (&successor.name, Instant::now());
        loop {
            let db = self.observer.report(&successor.address, false).await.and_then(|it| it.db);
            if let Some(db) = db.as_ref().filter(|db| db.leads()) {
                let (epoch, took) = (db.volume.epoch.0, self.started.elapsed().as_millis());
                println!("{name} is the writer, in epoch {epoch}, after {took} ms");
                return Progress::Done;
            }
            let has_claimed = db.is_some_and(|db| db.volume.role != Role::Replica);
            if self.time_left().is_zero() || !has_claimed && began.elapsed() > CLAIM_WAIT {
                return Progress::Waiting(format!("{name} has not taken over"));
            }
            sleep(QUICK_POLL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_answered_as_a_replica_at_first_is_not_taken_for_the_old_one() {
        let among =
            |silent: &[&str]| OldWriter::Among(silent.iter().map(|&it| it.into()).collect());
        assert!(among(&["db-1"]).is_replaced_by("db-2"));
        for mut old in [among(&["db-1", "db-2"]), among(&[])] {
            assert!(!old.is_replaced_by("db-1"));
            assert!(old.is_replaced_by("db-2"));
        }
    }
}
