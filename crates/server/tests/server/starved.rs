//! A session whose connection gets no turn to look at the replies that it holds.

use ledgerline_sql::ResultColumn;
use ledgerline_sql::session::{self, Clearance, Formats, Notice, Output, Session, Tag};
use ledgerline_value::{Context, Result, Value};

use crate::node::{Node, USER};

struct Ignored;

impl Output for Ignored {
    fn describe(&mut self, _: &[ResultColumn], _: &Formats) {}
    fn row(&mut self, _: &Context, _: &[ResultColumn], _: &Formats, _: &[Value]) -> Result<()> {
        Ok(())
    }
    fn complete(&mut self, _: &Tag) {}
    fn notice(&mut self, _: &Notice) {}
    fn is_full(&self) -> bool {
        false
    }
    async fn release(&mut self, _: Clearance) -> Result<()> {
        Ok(())
    }
    fn start_copy(&mut self, _: bool, _: bool, _: usize) {}
    fn copy_out(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
    fn end_copy_out(&mut self) {}
    async fn copy_in(&mut self, _: &mut Vec<u8>) -> Result<bool> {
        Ok(false)
    }
}

#[tokio::test]
async fn a_pipeline_does_not_go_on_after_a_commit_whose_reply_is_held_was_lost() {
    let first = Node::writer();
    let second = first.replica();
    first.raw().await.query("CREATE TABLE entry (amount int PRIMARY KEY)").await;
    let mut session = Session::new(&session::Node::new(first.engine.clone(), 1), None);
    session.verifier(USER).await.unwrap();
    session.log_in(USER, "ledgerline", &[]).await.unwrap();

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
    assert_eq!(credit.unwrap_err().state, ledgerline_value::state::TRANSACTION_RESOLUTION_UNKNOWN);
}
