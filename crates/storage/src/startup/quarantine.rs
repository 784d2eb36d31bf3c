//! A disk that holds commits which the volume has lost is evidence, and is kept as it is (R13).
//!
//! The node cannot serve from it: its layers may have those commits folded into their pages. Nor may
//! it start afresh, which would delete them. So it does nothing but say so, until an operator answers.
//! The verdict is only as good as the metadata behind it, so each look holds it against the store again.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::{Backoff, Host};
use ledgerline_meta as meta;
use ledgerline_protocol::History;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::dispute::{Dispute, Ruling, Sides};
use ledgerline_protocol::trust::rollback::{LostCommits, OldMetadata};

use crate::canvass::Canvass;

/// A whole fleet may be waiting like this.
const LOOKS: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);
/// Silent voters hold up the report of a disputed loss for no longer than this.
const HEARING: Duration = Duration::from_millis(500);
const LOOKS_IN_HEARING: Backoff = Backoff::new(Duration::from_millis(10), HEARING);

pub enum Outcome {
    /// The volume has gone on without the commits, and an operator lets the disk go.
    Acknowledged,
    /// The cut that contradicts the disk was abandoned. The registration says so.
    OldMetadata(OldMetadata),
    /// The store no longer has that cut, so the disk is to be judged again.
    Withdrawn,
}

pub struct Quarantine<'a> {
    pub host: &'a Host,
    pub store: &'a dyn meta::Store,
    /// That of the node's registration.
    pub key: String,
    /// Stands in for a registration that the restored metadata lacks.
    pub unregistered: Registration,
    pub lost: LostCommits,
    /// The disk's own.
    pub history: &'a History,
}

/// What one look makes of the loss.
#[derive(Clone, Copy)]
enum Finding {
    Certain,
    Disputed(OldMetadata),
    Refuted(OldMetadata),
    Outdated,
}

impl Quarantine<'_> {
    /// Reports the loss in the node's registration, until it is acknowledged there or proves to be none.
    pub async fn wait(self) -> Outcome {
        let (host, lost) = (self.host, self.lost);
        let gauge = crate::metrics::quarantined(&host.metrics);
        let mut canvass = Canvass::new(host, |_, description| description.history);
        let (mut looks, mut early_looks) = (LOOKS, LOOKS_IN_HEARING);
        let (hearing_ends, mut next_complaint) = (host.now() + HEARING, host.now());
        let outcome = loop {
            // After an error the next look tries again.
            let finding = self.look(&mut canvass).await;
            let is_reported = match finding {
                Some(Finding::Certain) => true,
                Some(Finding::Disputed(_)) | None => host.now() >= hearing_ends,
                Some(Finding::Refuted(_) | Finding::Outdated) => false,
            };
            gauge.set(is_reported.into());
            if let Some(finding) = finding
                && let Ok(is_acknowledged) = self.record(finding, is_reported).await
            {
                match finding {
                    Finding::Certain if is_acknowledged => break Outcome::Acknowledged,
                    Finding::Refuted(old) => break Outcome::OldMetadata(old),
                    Finding::Outdated => break Outcome::Withdrawn,
                    Finding::Certain | Finding::Disputed(_) => {}
                }
            }
            if is_reported && host.now() >= next_complaint {
                next_complaint = host.now() + COMPLAIN_EVERY;
                let doubt = match finding {
                    Some(Finding::Disputed(_)) => {
                        ", unless the metadata is an old copy, which too few nodes answer to show"
                    }
                    _ => "",
                };
                tracing::error!(
                    "ACKNOWLEDGED COMMITS WERE LOST: {lost}{doubt}. This disk is kept as it is, and \
                     serves nothing, until `ledgerline acknowledge-loss`; see CommitsLost in the runbook"
                );
            }
            let pause = match hearing_ends.since(host.now()) {
                left if is_reported || left.is_zero() => looks.pause(host.random()),
                left => left.min(early_looks.pause(host.random())),
            };
            host.sleep(pause).await;
        };
        gauge.set(0);
        outcome
    }

    /// Gives `None` if the store does not answer, or has been emptied.
    async fn look(&self, canvass: &mut Canvass<History>) -> Option<Finding> {
        let volume = meta::read::<VolumeState>(self.store, VOLUME_KEY).await.ok()??.value;
        if volume.history.lacks(self.lost.cut) {
            return Some(Finding::Outdated);
        }
        let Some(dispute) = Dispute::find(self.history, &volume) else {
            return Some(Finding::Certain);
        };
        let entries = meta::read_all::<Registration>(self.store, STORAGE_PREFIX).await.ok()?;
        let entries = BTreeMap::from_iter(entries.into_iter().map(|(name, it)| (name, it.value)));
        let mut sides = Sides::default();
        for (&disk, history) in canvass.answers.lock().iter() {
            if history.extends(&volume.history) {
                sides.with.insert(disk);
            } else if history.fork(&volume.history).is_some() {
                sides.against.insert(disk);
            }
        }
        for entry in entries.values().filter(|it| it.id != self.lost.disk) {
            canvass.ask(entry.id, entry.address.clone());
        }
        Some(match dispute.rule(&sides, &entries) {
            Ruling::Served => Finding::Certain,
            Ruling::Abandoned => Finding::Refuted(dispute.objection()),
            Ruling::Unknown => Finding::Disputed(dispute.objection()),
        })
    }

    /// Brings the registration up to date, and says whether the loss is acknowledged there.
    async fn record(&self, finding: Finding, is_reported: bool) -> Result<bool, meta::Error> {
        let mut is_acknowledged = false;
        let amend = |stored: Option<Registration>| {
            let mut entry = stored.clone().unwrap_or_else(|| self.unregistered.clone());
            let own = entry.lost_commits.filter(|it| it.disk == self.lost.disk);
            is_acknowledged = own.is_some_and(|it| it.acknowledged);
            match (finding, own) {
                (Finding::Refuted(_) | Finding::Outdated, Some(_)) => entry.lost_commits = None,
                (_, None) if is_reported => entry.lost_commits = Some(self.lost),
                _ => {}
            }
            entry.old_metadata = match finding {
                Finding::Disputed(old) | Finding::Refuted(old) => Some(old),
                Finding::Certain | Finding::Outdated => None,
            };
            (stored.as_ref() != Some(&entry)).then_some(entry)
        };
        meta::update(self.store, &self.key, amend).await?;
        Ok(is_acknowledged)
    }
}
