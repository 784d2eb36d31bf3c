//! When a leader asks for a term in the archive (R18).

use ledgerline_log::Epoch;
use ledgerline_log::port::Tails;
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{ArchiveOutcome, ArchiveTask, Archiving, Moment};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::recovery::Facts;

use crate::{at, layout, registrations};

#[test]
fn a_leader_without_a_term_asks_again_once_for_each_restart_of_a_node() {
    for (term, resumes) in [(None, [1, 0, 1, 0]), (Some(7), [1, 0, 0, 0])] {
        let (now, layout, mut entries) = (at(0), layout(6, 2), registrations(6));
        entries.values_mut().for_each(|entry| entry.archive = Some(1));
        let marks = layout.nodes.keys().map(|&node| (node, Default::default())).collect();
        let mut roster = Roster::new(now, &marks);
        for &node in layout.nodes.keys() {
            roster.check(now, node, Default::default(), Default::default());
        }
        let (history, quorum, durable) = (History::default(), Quorum::default(), &Tails::default());
        let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
        let moment = Moment { now, wall_micros: 0, epoch: Epoch(1), durable, confirmed_at: None };
        let mut archiving = None;
        let resumes_after = |restarts: u64| {
            entries.get_mut("store-5").unwrap().boot.0 += restarts;
            Archiving::configure(&mut archiving, now, &layout, &entries);
            let archiving = archiving.as_mut().unwrap();
            let orders = archiving.poll(&moment, facts);
            for (node, order) in &orders {
                assert_eq!(order.task, ArchiveTask::Resume);
                let outcome = ArchiveOutcome::Resumed { timeline: 1, term, newest: None };
                archiving.handle_outcome((now, 0), (*node, order.call), outcome);
            }
            orders.len()
        };
        assert_eq!([0, 0, 1, 0].map(resumes_after), resumes);
    }
}
