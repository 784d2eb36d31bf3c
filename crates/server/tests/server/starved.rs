//! A session whose connection gets no turn to look at the replies that it holds.

use std::sync::Arc;

use ledgerline_sql::ResultColumn;
use ledgerline_sql::session::{Clearance, Formats, Notice, Output, Session, SharedState, Tag};
use ledgerline_value::{Context, Result, Value, state};

use crate::node::{Node, USER};

struct Ignored;

impl Output for Ignored {
    fn describe(&mut self, _: &[ResultColumn], _: &Formats) {}
    fn row(&mut self, _: &Context, _: &[ResultColumn], _: &Formats, _: &[Value]) -> Result<()> {
        Ok(())
    }
    fn complete(&mut self, _: &Tag) {}
    fn notice(&mut self, _: &Notice) {}
    fn notification(&mut self, _: i32, _: &str, payload: &str) {
        panic!("it was sent the notification {payload:?}");
    }
    fn is_full(&self) -> bool {
        false
    }
    async fn release(&mut self, _: Clearance) -> Result<()> {
        Ok(())
    }
    fn start_copy(&mut self, _: bool, _: bool, _: usize) {}
    fn start_copy_both(&mut self) {}
    fn copy_out(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
    fn end_copy_out(&mut self) {}
    async fn copy_in(&mut self, _: &mut Vec<u8>) -> Result<bool> {
        Ok(false)
    }
}

async fn log_in(node: &Arc<SharedState>) -> Session {
    let mut session = Session::new(node, None);
    session.verifier(USER).await.unwrap();
    session.log_in(USER, "ledgerline", &[]).await.unwrap();
    session
}

#[tokio::test]
async fn a_pipeline_does_not_go_on_after_a_commit_whose_reply_is_held_was_lost() {
    let first = Node::writer();
    let second = first.replica();
    first.raw().await.query("CREATE TABLE entry (amount int PRIMARY KEY)").await;
    let mut session = log_in(&SharedState::new(first.engine.clone(), 1)).await;

    first.volume.set_stalled(true);
    session.query("INSERT INTO entry VALUES (-100)", &mut Ignored).await.unwrap();
    let held = session.take_clearance();
    first.volume.promote(&second.engine);
    first.volume.set_stalled(false);
    first.volume.promote(&first.engine);
    assert!(held.ticket.wait().await.is_err());

    let mut other = first.raw().await;
    let credit = session.query("INSERT INTO entry VALUES (100)", &mut Ignored).await;
    assert_eq!(other.query("TABLE entry").await, "T, SELECT 0, ready I");
    assert_eq!(credit.unwrap_err().state, state::TRANSACTION_RESOLUTION_UNKNOWN);
}

/// No server runs these sessions, so nothing looks for deposed listeners in the background.
#[tokio::test]
async fn a_listener_that_has_missed_a_term_runs_nothing_and_hears_nothing_more() {
    let first = Node::writer();
    let second = first.replica();
    first.raw().await.query("SELECT 1").await;
    let node = SharedState::new(first.engine.clone(), 3);
    let (mut busy, mut idle) = (log_in(&node).await, log_in(&node).await);
    for listener in [&mut busy, &mut idle] {
        listener.query("LISTEN c", &mut Ignored).await.unwrap();
        listener.take_clearance().ticket.wait().await.unwrap();
    }
    first.volume.promote(&second.engine);
    second.raw().await.query("NOTIFY c, 'missed'").await;
    first.volume.promote(&first.engine);

    let refusal = busy.query("SELECT 1", &mut Ignored).await.unwrap_err();
    assert_eq!(refusal.state, state::ADMIN_SHUTDOWN);

    let mut sender = log_in(&node).await;
    sender.query("NOTIFY c, 'after the gap'", &mut Ignored).await.unwrap();
    sender.take_clearance().ticket.wait().await.unwrap();
    idle.send_notifications(&mut Ignored).await;
    assert!(idle.backend().is_terminated());
}

#[tokio::test]
async fn a_pipeline_does_not_notify_of_what_it_read_from_a_commit_that_was_lost() {
    let first = Node::writer();
    let second = first.replica();
    first.raw().await.query("CREATE TABLE entry (amount int PRIMARY KEY)").await;
    let node = SharedState::new(first.engine.clone(), 2);
    let (mut writer, mut reader) = (log_in(&node).await, log_in(&node).await);

    first.volume.set_stalled(true);
    writer.query("INSERT INTO entry VALUES (100)", &mut Ignored).await.unwrap();
    let keep = "SELECT set_config('my.amount', amount::text, false) FROM entry";
    reader.query(keep, &mut Ignored).await.unwrap();
    let held = reader.take_clearance();
    first.volume.promote(&second.engine);
    first.volume.set_stalled(false);
    first.volume.promote(&first.engine);
    assert!(held.ticket.wait().await.is_err());

    let tell = "SELECT pg_notify('c', current_setting('my.amount'))";
    let refusal = reader.query(tell, &mut Ignored).await.unwrap_err();
    assert_eq!(refusal.state, state::SERIALIZATION_FAILURE);
}
