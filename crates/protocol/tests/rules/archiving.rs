//! How a leader numbers the archive's rounds, by which readers know the present.

use std::time::Duration;

use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{ArchiveOutcome, ArchiveTask, Archiving, Moment};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::recovery::Facts;

use crate::{at, layout, registrations};

#[test]
fn a_round_takes_the_next_number_only_if_the_last_was_published() {
    let (layout, mut entries, mut archiving) = (layout(6, 2), registrations(6), None);
    entries.values_mut().for_each(|entry| entry.archive = Some(1));
    Archiving::configure(&mut archiving, at(0), &layout, &entries);
    let (mut archiving, mut rounds) = (archiving.unwrap(), Vec::new());
    let marks = layout.nodes.keys().map(|&node| (node, Default::default())).collect();
    let (history, quorum, durable) =
        (History::default(), Quorum::default(), &Tails { lsn: Lsn::ZERO, groups: vec![Lsn::ZERO] });
    for step in 0..20 {
        let now = at(0) + Duration::from_secs(step);
        let mut roster = Roster::new(now, &marks);
        for &node in layout.nodes.keys() {
            roster.check(now, node, Default::default(), Default::default());
        }
        let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
        let moment =
            Moment { now, wall_micros: 0, epoch: Epoch(1), durable, confirmed_at: Some(now) };
        for (node, order) in archiving.poll(&moment, facts) {
            let outcome = match order.task {
                ArchiveTask::Publish { manifest, .. } => {
                    rounds.push(manifest.id.round);
                    match rounds.len() {
                        2 => ArchiveOutcome::Displaced(String::new()),
                        _ => ArchiveOutcome::Published {
                            survey: None,
                            successors: Vec::new(),
                            is_followed: false,
                        },
                    }
                }
                ArchiveTask::Pack { .. } => {
                    ArchiveOutcome::Packed { parts: Vec::new(), folded: Vec::new() }
                }
                _ => ArchiveOutcome::Resumed { timeline: 1, term: Some(7), newest: None },
            };
            archiving.handle_outcome((now, 0), (node, order.call), outcome);
        }
    }
    assert_eq!(Vec::from_iter(rounds[..4].iter().map(|it| it - rounds[0])), [0, 1, 3, 4]);
}
