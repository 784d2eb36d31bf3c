//! Rounds of echoes for the reads that wait (R10, R11).

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::confirmation::{Confirmations, Panel, Panelist, Question};
use ledgerline_protocol::demand::Turn;

fn at(micros: u64) -> Instant {
    Instant::default() + Duration::from_micros(micros)
}

fn with_sets(sets: &[[u64; 6]], trusted: impl Iterator<Item = u64>) -> Confirmations {
    let panelist = |node| Panelist {
        node: NodeId(node),
        boot: Default::default(),
        position: Default::default(),
    };
    let sets = sets.iter().map(|set| set.map(NodeId)).collect();
    let mut confirmations = Confirmations::default();
    confirmations.set_panel(Panel {
        sets,
        panelists: trusted.map(panelist).collect(),
        ..Panel::default()
    });
    confirmations
}

fn echo(confirmations: &mut Confirmations, nodes: &[u64], sent: Instant) -> Option<Instant> {
    nodes.iter().filter_map(|&node| confirmations.handle_echoed(NodeId(node), sent)).max()
}

#[test]
fn a_change_of_voters_needs_four_trusted_echoes_of_each_set() {
    let mut confirmations = with_sets(&[[1, 2, 3, 4, 5, 6], [1, 2, 3, 7, 8, 6]], 1..=7);
    confirmations.handle_read(at(1));
    assert_eq!(confirmations.poll(at(2)), Turn::Ask);
    assert_eq!(echo(&mut confirmations, &[1, 2, 3, 3, 4, 5, 8], at(2)), None);
    assert_eq!(echo(&mut confirmations, &[1, 2, 3, 6], at(3)), None, "no such round was begun");
    assert_eq!(echo(&mut confirmations, &[7], at(2)), Some(at(2)));
}

#[test]
fn a_question_is_answered_only_by_a_round_that_began_after_it_came() {
    let mut confirmations = with_sets(&[[1, 2, 3, 4, 5, 6]], 1..=6);
    let [first, second] = [1, 2].map(|reader| Question { reader, sent: at(0), durable: Lsn(9) });
    confirmations.handle_question(at(1), first);
    assert_eq!(confirmations.poll(at(2)), Turn::Ask);
    // The clock stands still.
    confirmations.handle_question(at(2), second);
    assert_eq!(confirmations.poll(at(2)), Turn::Idle);
    echo(&mut confirmations, &[1, 2, 3, 4], at(2));
    assert_eq!(confirmations.poll_answerable(at(2)), [first]);
    assert!(matches!(confirmations.poll(at(2)), Turn::Wait(_)));

    assert_eq!(confirmations.poll(at(3)), Turn::Ask);
    echo(&mut confirmations, &[5, 6], at(2));
    echo(&mut confirmations, &[1, 2, 3], at(3));
    assert_eq!(confirmations.poll_answerable(at(4)), []);
    echo(&mut confirmations, &[6], at(3));
    assert_eq!(confirmations.poll_answerable(at(4)), [second]);
}
