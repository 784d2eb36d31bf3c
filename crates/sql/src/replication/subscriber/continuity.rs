//! Proving that a source goes on from what the subscription has, with no gap and no fork (R24).
//!
//! A position alone proves nothing. A source starts a stream wherever its slot stands, if that is later
//! than it was asked to. And a PostgreSQL that has lost the end of its log writes other commits at the
//! same positions: on a new timeline after a promotion, and on the same one if its disk was put back.

use std::time::Duration;

use ledgerline_catalog::{Landmark, SourceHistory, SourcePosition, Subscription, Timeline};
use ledgerline_source::pgoutput::Message;
use ledgerline_source::{Connection, Mode};
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{PgLsn, Result, SqlError, bail, error, state};

use super::publisher;

/// How long to read a stream that has lost its slot, for the error that ended it.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// What a replication session tells of its server's log.
pub(super) struct SourceLog {
    pub system: String,
    timelines: Vec<Timeline>,
    end: u64,
    is_standby: bool,
}

impl SourceLog {
    pub async fn ask(source: &mut Connection) -> Result<SourceLog> {
        let is_standby = source.query_one("SELECT pg_is_in_recovery()").await? != ["f"];
        let [system, timeline, end, _] = source.query_one("IDENTIFY_SYSTEM").await?;
        let current = timeline_id(&timeline)?;
        let [_, forks] = match current {
            1 => Default::default(),
            _ => match source.query_one(&format!("TIMELINE_HISTORY {current}")).await {
                // A restored server may lack the file. Then only its present timeline is known.
                Err(error) if error.state == state::UNDEFINED_FILE => Default::default(),
                history => history?,
            },
        };
        let (timelines, end) = (timelines(&forks, current)?, PgLsn::parse(&end)?.0);
        Ok(SourceLog { system, timelines, end, is_standby })
    }

    /// Fails unless this log has all that the subscription has read, which is as far as `reached`.
    pub fn require_continuation(
        &self,
        reached: &SourcePosition,
        history: Option<&SourceHistory>,
    ) -> Result<()> {
        self.require_same(reached, history)?;
        let (end, ours) = (PgLsn(self.end), PgLsn(reached.position));
        if end < ours {
            return Err(broken(format!(
                "its log ends at {end}, behind the subscription at {ours}"
            )));
        }
        Ok(())
    }

    /// Fails if this log is another system's, or has parted from `history` before `reached`.
    pub fn require_same(
        &self,
        reached: &SourcePosition,
        history: Option<&SourceHistory>,
    ) -> Result<()> {
        let (system, ours) = (&self.system, PgLsn(reached.position));
        let last = |all: &[Timeline]| all.iter().rfind(|it| it.start < ours.0).copied();
        let followed = history.and_then(|it| last(&it.timelines));
        let is_kept = |followed: &Timeline| {
            last(&self.timelines).is_some_and(|theirs| may_be_same(followed, &theirs))
        };
        Err(broken(if reached.system != *system {
            format!("it is system {system}, and the subscription has followed {}", reached.system)
        } else if let Some(followed) = followed.filter(|it| !is_kept(it)) {
            format!(
                "its history lacks timeline {} at {ours}, which the subscription has followed",
                followed.id
            )
        } else {
            return Ok(());
        }))
    }

    /// Returns what to store for a stream that goes on in this log from `position`.
    pub fn history(
        &self,
        position: u64,
        publications: &[String],
        former: Option<&SourceHistory>,
    ) -> SourceHistory {
        // Other publications would bring other transactions from the same log.
        let landmark = former.filter(|it| it.publications == publications).map(|it| it.landmark);
        SourceHistory {
            position,
            // A standby passes to a new timeline without a word in the stream.
            timelines: if self.is_standby { Vec::new() } else { self.timelines.clone() },
            publications: publications.to_vec(),
            landmark: landmark.unwrap_or(Landmark { position, commit_time: None }),
        }
    }
}

/// The oldest timeline that a history names has the start 0, also if earlier ones are missing from it.
fn may_be_same(left: &Timeline, right: &Timeline) -> bool {
    left.id == right.id && (left.start == right.start || left.start.min(right.start) == 0)
}

fn broken(fault: String) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the publisher cannot continue the stream: {fault}")
        .with_hint("Drop the subscription, empty its tables, and create it again.")
}

fn timeline_id(text: &str) -> Result<u32> {
    text.parse().map_err(|_| error!(PROTOCOL_VIOLATION, "the source sent an invalid timeline"))
}

/// Each line of a history file names a timeline, and the position at which the log left it.
fn timelines(forks: &str, current: u32) -> Result<Vec<Timeline>> {
    let (mut all, mut start) = (Vec::new(), 0);
    for mut words in forks.lines().map(str::split_whitespace) {
        if let Some(id) = words.next().filter(|word| !word.starts_with('#')) {
            all.push(Timeline { id: timeline_id(id)?, start });
            start = PgLsn::parse(words.next().unwrap_or_default())?.0;
        }
    }
    all.push(Timeline { id: current, start });
    Ok(all)
}

/// Returns where the slot stands, and the session that holds it. Fails if it has passed `ours`.
pub(super) async fn find_slot(
    source: &mut Connection,
    slot: &str,
    ours: Option<u64>,
) -> Result<(u64, String)> {
    let sql = format!(
        "SELECT confirmed_flush_lsn, active_pid FROM pg_replication_slots
         WHERE slot_name = {} AND confirmed_flush_lsn IS NOT NULL",
        quote_literal(slot)
    );
    let Some([confirmed, holder]) = source.query(&sql).await?.pop() else {
        bail!(UNDEFINED_OBJECT, "replication slot \"{slot}\" does not exist on the publisher");
    };
    let confirmed = PgLsn::parse(&confirmed)?;
    match ours.map(PgLsn).filter(|&ours| confirmed > ours) {
        Some(ours) => Err(broken(format!(
            "slot \"{slot}\" is at {confirmed}, ahead of the subscription at {ours}"
        ))),
        None => Ok((confirmed.0, holder)),
    }
}

/// Starts the stream. If it begins with a replay, the source must be told no position until that has
/// ended, or it would forget what shows a fork.
pub(super) async fn start_stream(
    source: &mut Connection,
    subscription: &Subscription,
    history: &SourceHistory,
) -> Result<Option<Replay>> {
    let (slot, ours) = (subscription.slot.as_deref().unwrap_or_default(), history.position);
    // Ledgerline uses no position twice, and itself refuses to start at one that it has lost.
    let from = match publisher::is_postgresql(source).await? {
        true => history.landmark.position,
        false => ours,
    };
    let [sender] = source.query_one("SELECT pg_backend_pid()").await?;
    let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\"").replace('\'', "''"));
    let names: Vec<_> = subscription.publications.iter().map(quoted).collect();
    let command = format!(
        "START_REPLICATION SLOT \"{slot}\" LOGICAL {} (proto_version '1', publication_names '{}')",
        PgLsn(from),
        names.join(",")
    );
    source.start_copy(&command).await?;

    // Only now can nobody else move the slot, and the session that holds it takes no more queries.
    let mut observer = publisher::connect(subscription, Mode::Sql).await?;
    let (confirmed, holder) = find_slot(&mut observer, slot, Some(ours)).await?;
    if holder != sender {
        // A stream that has failed already says why.
        let ending = async {
            while source.next_copied().await?.is_some() {}
            Ok::<_, SqlError>(())
        };
        tokio::time::timeout(LAST_WORDS, ending).await.unwrap_or(Ok(()))?;
        bail!(CONNECTION_FAILURE, "the publisher does not show that slot \"{slot}\" is held");
    }
    let awaited = Some(history.landmark).filter(|it| it.commit_time.is_some() && from >= confirmed);
    Ok((from.max(confirmed) < ours).then_some(Replay { awaited, end: ours, is_within: false }))
}

/// The part of a stream before the subscription's position. It must bring the last transaction that was
/// applied, unless the slot has passed that, and no other.
pub(super) struct Replay {
    awaited: Option<Landmark>,
    end: u64,
    /// Whether the awaited transaction's changes are coming.
    is_within: bool,
}

pub(super) enum Replayed {
    /// The message is of the transaction that has been applied.
    Known,
    /// It changes no row.
    Harmless,
    /// It is the first after the replay, which was as it should be.
    Past,
}

impl Replay {
    pub fn take(&mut self, message: &Message<'_>) -> Result<Replayed> {
        let (position, commit_time) = match *message {
            Message::Begin { commit, time } => (commit, Some(time)),
            Message::Keepalive { position, .. } if position >= self.end && !self.is_within => {
                (position, None)
            }
            Message::Commit { .. } | Message::Change(_) | Message::Truncate { .. }
                if self.is_within =>
            {
                self.is_within = !matches!(message, Message::Commit { .. });
                return Ok(Replayed::Known);
            }
            _ => return Ok(Replayed::Harmless),
        };
        match self.awaited.take() {
            Some(awaited) if awaited == (Landmark { position, commit_time }) => {
                self.is_within = true;
                Ok(Replayed::Known)
            }
            Some(awaited) => Err(broken(format!(
                "its log lacks the commit at {}, which the subscription has applied",
                PgLsn(awaited.position)
            ))),
            None if position < self.end => Err(broken(format!(
                "its log has a new commit at {}, behind the subscription at {}",
                PgLsn(position),
                PgLsn(self.end)
            ))),
            None => Ok(Replayed::Past),
        }
    }
}
