//! What a read's confirmation costs, and which replies may do without one (R10, R11).

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_engine::{Error, Isolation, RowLock, Transaction, TreeId, Wait};
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::wire::Sent;
use ledgerline_simhost::NetConditions;

use crate::client::{engine, get, idle_engines, put};
use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times};

/// What every message takes, so that a wait can be counted in hops.
const HOP: Duration = Duration::from_micros(200);
/// An echo and its answer, for each of a group's voters.
const ROUND: f64 = 12.0;
const READS: u32 = 200;

/// Makes every hop alike, and an fsync so slow that a read which waited for one would show.
async fn fix_delays(stage: &Stage) {
    put(&stage.writer().unwrap(), "fare", "1").await.unwrap();
    let (net, latency) = (stage.sim.net(), HOP..HOP + Duration::from_nanos(1));
    net.set_conditions(NetConditions { latency, ..net.conditions() });
    for node in stage.of_kind(Kind::Storage) {
        node.drive().change_conditions(|disk| disk.sync_latency = 25 * HOP..26 * HOP);
    }
    stage.wait(SECOND).await;
}

/// The hops and the messages that `work` takes for each of [`READS`], less the messages of an idle cluster.
async fn cost_of(stage: &Stage, work: impl Future) -> (f64, f64) {
    let sent = Arc::new(AtomicU32::new(0));
    let counted = sent.clone();
    stage.lose(move |_| counted.fetch_add(1, Relaxed) == u32::MAX);
    let start = stage.sim.now();
    work.await;
    let (took, busy) = (stage.sim.now() - start, sent.swap(0, Relaxed));
    stage.wait(10 * SECOND).await;
    let idle = f64::from(sent.load(Relaxed)) * took.div_duration_f64(10 * SECOND);
    let reads = f64::from(READS);
    (took.div_duration_f64(HOP) / reads, (f64::from(busy) - idle) / reads)
}

async fn read_in_turn(node: &Node) {
    for _ in 0..READS {
        assert_eq!(get(node, "fare").await.as_deref(), Ok("1"));
    }
}

#[test]
fn a_read_takes_one_round_trip_and_reads_share_its_messages() {
    play_times(2, idle_engines, async |stage| {
        fix_delays(stage).await;
        let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
        for (node, most_messages) in [(writer, ROUND), (replica, ROUND + 2.0)] {
            get(&node, "fare").await.unwrap();
            let (hops, messages) = cost_of(stage, read_in_turn(&node)).await;
            assert!(hops < 2.5, "a read on {node:?} takes {hops} hops");
            assert!(messages < most_messages + 0.5, "a read on {node:?} takes {messages} messages");

            let together = join_all((0..READS).map(|_| get(&node, "fare")));
            let (_, messages) = cost_of(stage, together).await;
            assert!(messages < 0.5, "each of many reads on {node:?} takes {messages} messages");
        }
    });
}

#[test]
fn many_busy_replicas_share_the_writers_echoes() {
    let adjust = |plan: &mut _| {
        idle_engines(plan);
        plan.databases = 11;
    };
    play_times(1, adjust, async |stage| {
        fix_delays(stage).await;
        let (hops, messages) =
            cost_of(stage, join_all(stage.replicas().iter().map(read_in_turn))).await;
        assert!(hops < 6.5, "a read takes {hops} hops");
        assert!(
            messages < 10.0 * 2.0 + 3.0 * ROUND,
            "a read on each of ten takes {messages} messages"
        );
    });
}

#[test]
fn a_replica_whose_echoes_are_lost_relies_on_the_writers() {
    play_times(2, idle_engines, async |stage| {
        fix_delays(stage).await;
        let replica = stage.replicas().remove(0);
        let id = replica.id();
        stage.lose(move |sent| sent.from == id && is_echo(sent));
        let start = stage.sim.now();
        read_in_turn(&replica).await;
        assert!(stage.sim.now() - start < 200 * MILLISECOND + READS * 5 * HOP);
    });
}

#[test]
fn a_read_beside_commits_waits_for_no_fsync_and_no_turn_of_the_feed() {
    play_times(2, idle_engines, async |stage| {
        fix_delays(stage).await;
        let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
        let committer = writer.clone();
        let commit_on = async move { while put(&committer, "other", "1").await.is_ok() {} };
        writer.database().unwrap().host.spawn(commit_on);
        let mut waited = Duration::ZERO;
        for fare in (0..50).map(|fare| fare.to_string()) {
            put(&writer, "fare", &fare).await.unwrap();
            let start = stage.sim.now();
            assert_eq!(get(&replica, "fare").await, Ok(fare));
            waited += stage.sim.now() - start;
        }
        let hops = waited.div_duration_f64(50 * HOP);
        assert!(hops < 2.5, "a read takes {hops} hops");
    });
}

fn is_echo(sent: &Sent) -> bool {
    matches!(sent.ask(), Some(RequestBody::Echo(_)))
        || matches!(sent.answer(), Some(ReplyBody::Echoed { .. }))
}

/// Has a successor change the fare while the writer sleeps. It then wakes, and only echoes get through.
async fn depose_unawares(stage: &Stage, writer: &Node) {
    let id = writer.id();
    stage.referee().stopped_clocks.insert(id);
    writer.pause_with_clock();
    stage.lose(move |sent| [sent.from, sent.to].contains(&id) && !is_echo(sent));
    stage.until("another node writes", || stage.writer().is_some_and(|it| it != *writer)).await;
    put(&stage.writer().unwrap(), "fare", "2").await.unwrap();
    writer.resume();
    stage.wait(MILLISECOND).await;
}

/// Reads the fare, and waits until the row may be shown in the open transaction.
async fn show(transaction: &mut Transaction) -> Result<(), Error> {
    let snapshot = transaction.statement()?;
    transaction.get(&snapshot, TreeId::CATALOG, b"fare").await?;
    transaction.ticket_for_rows().wait().await
}

async fn commit(transaction: Transaction) -> Result<(), Error> {
    transaction.commit().await?.wait().await
}

#[test]
fn a_fenced_node_echoes_no_read() {
    play(idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        depose_unawares(stage, &writer).await;
        assert_eq!(get(&writer, "fare").await, Err(Error::Unconfirmed));
    });
}

#[test]
fn a_replica_does_not_believe_a_deposed_writer_that_still_answers_it() {
    for has_panel in [false, true] {
        play_times(3, idle_engines, async |stage| {
            let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
            put(&writer, "fare", "1").await.unwrap();
            // The first read tells the replica whom to send its echoes.
            if has_panel {
                assert_eq!(get(&replica, "fare").await.as_deref(), Ok("1"));
            }
            let side = [writer.id(), replica.id()];
            for node in [&writer, &replica] {
                stage.referee().stopped_clocks.insert(node.id());
                node.pause_with_clock();
            }
            stage.lose(move |it| side.contains(&it.from) != side.contains(&it.to) && !is_echo(it));
            stage
                .until("another node writes", || stage.writer().is_some_and(|it| it != writer))
                .await;
            put(&stage.writer().unwrap(), "fare", "2").await.unwrap();
            writer.resume();
            replica.resume();
            let answer = get(&replica, "fare").await;
            assert!(matches!(answer, Err(Error::Stale { .. })), "{answer:?}");
        });
    }
}

#[test]
fn a_machine_that_was_loaded_from_a_snapshot_echoes_no_read() {
    play_times(2, idle_engines, async |stage| {
        let show_counter = |node: &Node, loads| {
            node.drive().change_conditions(|disk| disk.vm_generation = Some(loads));
        };
        let loaded = stage.nodes("a1 b1 c1");
        for node in &loaded {
            node.power_off();
            show_counter(node, 0);
            stage.boot(node);
            stage.wait(2 * SECOND).await;
        }
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        // Any other message would have the journal's task end the boot.
        stage.lose(|sent| !is_echo(sent));
        stage.wait(20 * MILLISECOND).await;
        assert_eq!(get(&writer, "fare").await.as_deref(), Ok("1"));
        loaded.iter().for_each(|node| show_counter(node, 1));
        assert_eq!(get(&writer, "fare").await, Err(Error::Unconfirmed));
    });
}

#[test]
fn a_snapshot_is_confirmed_once_but_a_lock_a_side_effect_or_a_new_snapshot_again() {
    play_times(2, idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let begin = |isolation| engine(&writer).connect(0).begin(isolation);
        let [mut reader, mut locker, mut caller, mut late] =
            [Isolation::RepeatableRead; 4].map(begin);
        let mut moving = begin(Isolation::ReadCommitted);
        for transaction in [&mut reader, &mut locker, &mut caller, &mut moving] {
            show(transaction).await.unwrap();
        }
        depose_unawares(stage, &writer).await;

        assert_eq!(show(&mut reader).await, Ok(()));
        assert_eq!(reader.ticket().check(), None, "an error would have to wait");
        assert_eq!(commit(reader).await, Ok(()));
        locker.lock_row(TreeId::CATALOG, b"fare", RowLock::Update, Wait::Block).await.unwrap();
        caller.note_side_effect();
        let shown = join_all([&mut locker, &mut caller, &mut late, &mut moving].map(show)).await;
        assert_eq!(shown, vec![Err(Error::Unconfirmed); 4]);
    });
}

/// Does what [`show`] does, as a query that asks for its confirmation and then `works`.
async fn query(transaction: &mut Transaction, works: impl Future) -> Result<(), Error> {
    let snapshot = transaction.statement()?;
    transaction.confirm_ahead();
    works.await;
    transaction.get(&snapshot, TreeId::CATALOG, b"fare").await?;
    transaction.ticket_for_rows().wait().await
}

#[test]
fn a_query_overlaps_its_confirmation_which_serves_no_later_statement() {
    play_times(2, idle_engines, async |stage| {
        fix_delays(stage).await;
        let writer = stage.writer().unwrap();
        let mut transactions =
            [Isolation::ReadCommitted; 5].map(|it| engine(&writer).connect(0).begin(it));
        let holder = transactions.last_mut().unwrap();
        holder.lock_row(TreeId::CATALOG, b"fare", RowLock::Share, Wait::Block).await.unwrap();
        for transaction in &mut transactions {
            let start = stage.sim.now();
            query(transaction, stage.wait(3 * HOP)).await.unwrap();
            let hops = (stage.sim.now() - start).div_duration_f64(HOP);
            assert!(hops < 3.5, "a query that works for 3 hops takes {hops}");
        }
        let [reader, mut asker, mut shower, mut locker, holder] = transactions;
        depose_unawares(stage, &writer).await;

        assert_eq!(commit(reader).await, Ok(()));
        locker.lock_row(TreeId::CATALOG, b"fare", RowLock::Share, Wait::Block).await.unwrap();
        let locked = locker.ticket_for_rows();
        let asked = query(&mut asker, async {});
        let replies = futures::join!(asked, show(&mut shower), locked.wait(), commit(holder));
        assert_eq!(<[_; 4]>::from(replies).to_vec(), vec![Err(Error::Unconfirmed); 4]);
    });
}

#[test]
fn with_early_results_the_end_and_side_effects_are_confirmed_too() {
    play_times(2, idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let mut transactions =
            [Isolation::ReadCommitted; 3].map(|it| engine(&writer).connect(0).begin(it));
        for transaction in &mut transactions {
            transaction.set_early_results(true);
            assert_eq!(show(transaction).await, Ok(()));
        }
        depose_unawares(stage, &writer).await;
        let [committed, rolled_back, mut caller] = transactions;
        caller.note_side_effect();
        let rollback = rolled_back.rollback();
        let ends = futures::join!(commit(committed), rollback.wait(), show(&mut caller));
        assert_eq!(<[_; 3]>::from(ends).to_vec(), vec![Err(Error::Unconfirmed); 3]);
    });
}

#[test]
fn an_early_result_has_every_commit_that_was_acknowledged_before_it() {
    play(idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        depose_unawares(stage, &writer).await;
        let mut transaction = engine(&writer).connect(0).begin(Isolation::ReadCommitted);
        transaction.set_early_results(true);
        let snapshot = transaction.statement().unwrap();
        let fare = transaction.get(&snapshot, TreeId::CATALOG, b"fare").await.unwrap().unwrap();
        let is_shown = transaction.ticket_for_rows().wait().await.is_ok();
        assert!(!is_shown || fare[..] == *b"2", "a stale row is shown");
    });
}

#[test]
fn early_results_end_with_the_lease() {
    play_times(2, idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let id = writer.id();
        stage.lose(move |sent| [sent.from, sent.to].contains(&id));
        stage.until("another node writes", || stage.writer().is_some_and(|it| it != writer)).await;
        put(&stage.writer().unwrap(), "fare", "2").await.unwrap();

        let mut transaction = engine(&writer).connect(0).begin(Isolation::ReadCommitted);
        transaction.set_early_results(true);
        assert_eq!(show(&mut transaction).await, Err(Error::Unconfirmed));
    });
}

#[test]
fn a_commit_that_changes_no_page_confirms_its_early_results_all_the_same() {
    play_times(2, idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let mut transaction = engine(&writer).connect(0).begin(Isolation::ReadCommitted);
        transaction.set_early_results(true);
        assert_eq!(show(&mut transaction).await, Ok(()));
        depose_unawares(stage, &writer).await;
        transaction.put(TreeId::CATALOG, b"tip", b"1").await.unwrap();
        transaction.delete(TreeId::CATALOG, b"tip").await.unwrap();
        let ticket = transaction.commit().await.unwrap();
        stage.always("the commit is held", 5 * SECOND, || ticket.check().is_none()).await;
    });
}
