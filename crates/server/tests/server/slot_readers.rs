//! A slot's move waits for the query that is still giving out its changes, and for no other.

use crate::node::ask;
use crate::raw::{Raw, bind, execute, message, parse, query, sync};
use crate::slot_moves::{GET, changes_left, with_slot};

/// Starts `text` as the portal or cursor `p`.
async fn open(raw: &mut Raw, is_cursor: bool, text: &str) {
    let replies = match is_cursor {
        true => raw.query(&format!("DECLARE p CURSOR FOR {text}")).await,
        false => raw.exchange(&[parse("", text), bind("p", "", &[]), sync()]).await,
    };
    assert!(replies.ends_with("ready T"), "{replies}");
}

async fn fetch(raw: &mut Raw, is_cursor: bool, rows: u32) -> String {
    match is_cursor {
        true => raw.query(&format!("FETCH {rows} p")).await,
        false => raw.exchange(&[execute("p", rows), sync()]).await,
    }
}

#[tokio::test]
async fn only_its_own_outcome_decides_whether_a_portal_has_consumed_its_changes() {
    let second_call = format!("SELECT FROM {GET}");
    let others: [&[&str]; _] = [
        &[],
        &["INSERT INTO sink VALUES (1)"],
        &["ROLLBACK TO a"],
        &["SELECT 1 / 0", "ROLLBACK TO a"],
        &["DO $$ BEGIN RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$"],
        &[&second_call, "ROLLBACK TO a"],
    ];
    for between in others {
        for (is_cursor, fails) in [(false, false), (false, true), (true, false), (true, true)] {
            let (_node, mut raw, other) = with_slot().await;
            let poison = if fails { 3 } else { 9 };
            raw.query("BEGIN").await;
            let text = format!("SELECT 1 / ({poison} - right(data, 1)::int) FROM {GET}");
            open(&mut raw, is_cursor, &text).await;
            raw.query("SAVEPOINT a").await;
            assert!(fetch(&mut raw, is_cursor, 1).await.ends_with("ready T"));
            // A second call then has further to go than the first.
            ask(&other, "INSERT INTO sink VALUES (7)").await;
            for statement in between {
                raw.query(statement).await;
            }
            assert_eq!(fetch(&mut raw, is_cursor, 9).await.contains("ERROR 22012"), fails);
            raw.query("ROLLBACK").await;
            let left = if fails { "3" } else { "0" };
            assert_eq!(changes_left(&other).await, left, "{between:?}, cursor: {is_cursor}");
        }
    }
}

#[tokio::test]
async fn a_portal_that_is_suspended_at_its_last_row_has_moved_its_slot() {
    for is_cursor in [false, true] {
        let (_node, mut raw, other) = with_slot().await;
        raw.query("BEGIN").await;
        open(&mut raw, is_cursor, &format!("SELECT count(*) FROM {GET}")).await;
        assert!(fetch(&mut raw, is_cursor, 1).await.contains("(3)"));
        assert_eq!(changes_left(&other).await, "0");
    }
}

#[tokio::test]
async fn a_portal_whose_client_wants_no_more_rows_has_moved_its_slot() {
    let close = [message(b'C', b"Pp\0"), sync()].concat();
    for (name, end) in [("p", close), ("p", query("COMMIT")), ("", query("ROLLBACK"))] {
        let (_node, mut raw, other) = with_slot().await;
        raw.query("BEGIN").await;
        let text = format!("SELECT 1 FROM {GET}");
        raw.exchange(&[parse("", &text), bind(name, "", &[]), execute(name, 1), sync()]).await;
        let replies = raw.exchange(&[end]).await;
        assert_eq!(changes_left(&other).await, "0", "{replies}");
    }
}

#[tokio::test]
async fn a_held_cursor_moves_its_slot_with_the_commit_that_keeps_it() {
    let (_node, mut raw, other) = with_slot().await;
    raw.query(&format!("DECLARE p CURSOR WITH HOLD FOR SELECT 1 FROM {GET}")).await;
    assert_eq!(changes_left(&other).await, "0");
    assert!(fetch(&mut raw, true, 9).await.ends_with("FETCH 3, ready I"));
}

#[tokio::test]
async fn a_routines_commit_moves_the_slot_only_for_the_queries_that_it_has_finished_with() {
    let read = format!("FOR d IN SELECT data FROM {GET} LOOP");
    let each = format!("{read} INSERT INTO sink VALUES (NULL);");
    for (body, left) in [
        (format!("{each} COMMIT; RAISE 'no'; END LOOP;"), "3"),
        (format!("{each} CALL commits(); RAISE 'no'; END LOOP;"), "3"),
        (format!("{each} END LOOP;"), "3"),
        (format!("{each} COMMIT; INSERT INTO sink VALUES (NULL); END LOOP;"), "3"),
        (format!("{each} ROLLBACK; END LOOP;"), "3"),
        (format!("{read} IF right(d, 1) = '2' THEN COMMIT; END IF; END LOOP;"), "3"),
        (format!("{each} END LOOP; COMMIT;"), "0"),
        (format!("{each} EXIT; END LOOP; COMMIT;"), "0"),
        // The last row may still be in a variable, whatever was committed in its turn.
        (format!("{each} COMMIT; END LOOP;"), "3"),
        (format!("{each} COMMIT; END LOOP; COMMIT;"), "0"),
        (format!("INSERT INTO sink SELECT NULL FROM {GET}; COMMIT;"), "0"),
        (format!("SELECT data INTO d FROM {GET}; CALL commits();"), "0"),
        (format!("d := (SELECT max(data) FROM {GET}); COMMIT;"), "0"),
        (format!("PERFORM FROM {GET}; COMMIT;"), "0"),
    ] {
        let (_node, mut raw, other) = with_slot().await;
        ask(&other, "CREATE PROCEDURE commits() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'").await;
        let request = format!("DO $$ DECLARE d text; BEGIN {body} RAISE 'no'; END $$");
        assert_eq!(raw.query(&request).await, "ERROR P0001, ready I");
        assert_eq!(changes_left(&other).await, left, "{body}");
    }
}

#[tokio::test]
async fn a_former_writer_sends_a_slots_consumer_away() {
    let (node, mut raw, _) = with_slot().await;
    let (replica, poll) = (node.replica(), format!("SELECT FROM {GET}"));
    assert!(replica.raw().await.query(&poll).await.ends_with("ERROR 0A000, ready I"));
    node.volume.promote(&replica.engine);
    let replies = raw.query(&poll).await;
    assert!(replies.contains("FATAL") && replies.ends_with("closed"), "{replies}");
}
