//! Rounds of echoes for the reads that wait (R10, R11).

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{Reply, ReplyBody};
use ledgerline_protocol::reads::asking::Asking;
use ledgerline_protocol::reads::confirmation::{Answer, Confirmations, Panel, Panelist, Question};
use ledgerline_protocol::reads::demand::Turn;

fn at(micros: u64) -> Instant {
    Instant::default() + Duration::from_micros(micros)
}

fn panel(sets: &[[u64; 6]], trusted: impl Iterator<Item = u64>) -> Panel {
    let (boot, position) = Default::default();
    let panelists = trusted.map(|node| Panelist { node: NodeId(node), boot, position }).collect();
    Panel { sets: sets.iter().map(|set| set.map(NodeId)).collect(), panelists, ..Panel::default() }
}

fn with_sets(sets: &[[u64; 6]], trusted: impl Iterator<Item = u64>) -> Confirmations {
    let mut confirmations = Confirmations::default();
    confirmations.set_panel(panel(sets, trusted));
    confirmations
}

fn reply(node: u64, sent: Instant) -> Reply {
    let (view, boot) = Default::default();
    Reply { from: NodeId(node), view, body: ReplyBody::Echoed { sent, boot } }
}

fn echo(confirmations: &mut Confirmations, nodes: &[u64], sent: Instant) -> Option<Instant> {
    nodes.iter().filter_map(|&node| confirmations.handle_reply(&reply(node, sent))).max()
}

fn answered(confirmations: &mut Confirmations) -> Vec<u64> {
    confirmations.poll_answers().iter().map(|answer| answer.reader).collect()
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
    let [first, second] =
        [1, 2].map(|reader| Question { reader, sent: at(0), durable: Lsn(9), has_echoed: false });
    confirmations.handle_question(at(1), first);
    assert_eq!(confirmations.poll(at(2)), Turn::Ask);
    // The clock stands still.
    confirmations.handle_question(at(2), second);
    assert_eq!(confirmations.poll(at(2)), Turn::Idle);
    echo(&mut confirmations, &[1, 2, 3, 4], at(2));
    assert_eq!(answered(&mut confirmations), [1]);
    assert!(matches!(confirmations.poll(at(2)), Turn::Wait(_)));

    assert_eq!(confirmations.poll(at(3)), Turn::Ask);
    echo(&mut confirmations, &[5, 6], at(2));
    echo(&mut confirmations, &[1, 2, 3], at(3));
    assert!(answered(&mut confirmations).is_empty());
    echo(&mut confirmations, &[6], at(3));
    assert_eq!(answered(&mut confirmations), [2]);
}

#[test]
fn a_replica_judges_its_echoes_by_the_panel_in_the_writers_answer() {
    let old = panel(&[[1, 2, 3, 4, 5, 6]], 1..=6);
    let mut others =
        [panel(&[[1, 2, 3, 7, 8, 6]], 1..=8), old.clone(), old.clone(), Panel::default()];
    others[1].panelists[0].boot.0 += 1;
    others[2].view.epoch.0 += 1;
    for current in [&old].into_iter().chain(&others) {
        let answer = |sent, needs_echoes, panel: &Panel| Answer {
            reader: 1,
            sent: at(sent),
            durable: Lsn(9),
            needs_echoes,
            panel: Some(panel.clone()),
        };
        let mut asking = Asking::default();
        asking.handle_request(at(1));
        assert_eq!(asking.poll(at(2), Duration::ZERO), Turn::Ask);
        asking.handle_answer(answer(2, false, &old));
        assert!(asking.poll_confirmed().is_some());

        asking.handle_request(at(3));
        assert_eq!(asking.poll(at(4), Duration::ZERO), Turn::Ask);
        assert_eq!(asking.panel(at(4)), Some(&old));
        asking.handle_answer(answer(4, true, current));
        for (node, sent) in [(1, 4), (2, 4), (3, 4), (4, 2)] {
            asking.handle_reply(&reply(node, at(sent)));
        }
        assert_eq!(asking.poll_confirmed(), None);
        asking.handle_reply(&reply(4, at(4)));
        assert_eq!(asking.poll_confirmed().is_some(), *current == old);
    }
}

#[test]
fn replicas_that_seldom_ask_do_not_cost_a_busy_one_its_own_echoes() {
    let mut confirmations = with_sets(&[[1, 2, 3, 4, 5, 6]], 1..=6);
    let mut is_answered_at_once = |micros, reader| {
        let question = Question { reader, sent: at(0), durable: Lsn(9), has_echoed: true };
        confirmations.handle_question(at(micros), question).is_some()
    };
    assert!((1..=15).all(|reader| is_answered_at_once(1, reader)));
    assert_eq!(
        [1, 2, 3, 1].map(|reader| is_answered_at_once(2, reader)),
        [true, true, false, false]
    );
    assert!(is_answered_at_once(10_000, 3));
}

#[test]
fn a_round_waits_briefly_to_serve_a_third_as_many_as_are_busy() {
    let ask = |confirmations: &mut Confirmations, micros, reader| {
        let question = Question { reader, sent: at(0), durable: Lsn(9), has_echoed: false };
        confirmations.handle_question(at(micros), question);
    };
    let mut nine_busy = with_sets(&[[1, 2, 3, 4, 5, 6]], 1..=6);
    (0..18).for_each(|reader| ask(&mut nine_busy, 1, reader % 9));
    assert_eq!(nine_busy.poll(at(10)), Turn::Ask);
    echo(&mut nine_busy, &[1, 2, 3, 4], at(10));

    let mut none_busy = nine_busy.clone();
    for micros in [5000, 5010] {
        none_busy.handle_read(at(micros - 1));
        assert_eq!(none_busy.poll(at(micros)), Turn::Ask);
        echo(&mut none_busy, &[1, 2, 3, 4], at(micros));
    }

    ask(&mut nine_busy, 20, 1);
    for _ in 0..2 {
        nine_busy.handle_read(at(21));
        assert_eq!(nine_busy.poll(at(22)), Turn::Wait(at(1010)));
    }
    assert_eq!(nine_busy.clone().poll(at(1010)), Turn::Ask);
    nine_busy.handle_read(at(23));
    assert_eq!(nine_busy.poll(at(24)), Turn::Ask);
}

#[test]
fn a_replica_whose_clients_have_slack_asks_less_often() {
    // The requests come too seldom to share a question, which is answered at once.
    let questions_in_a_second = |slack| {
        let (mut asking, mut questions) = (Asking::default(), 0);
        for micros in (100..1_000_000).step_by(150) {
            asking.handle_request(at(micros - 1));
            if asking.poll(at(micros), slack) == Turn::Ask {
                asking.handle_probe_answer(at(micros), at(micros));
                questions += 1;
            }
        }
        questions
    };
    assert!(questions_in_a_second(Duration::ZERO) > 6000);
    assert!(questions_in_a_second(Duration::from_millis(2)) < 600);
}
