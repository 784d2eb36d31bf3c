//! Conditions are simplified before indexes and joins are chosen.

use crate::fixture::{details, operators};

#[test]
fn constants_and_negations_do_not_hide_a_key() {
    for (condition, range) in [
        ("7 IS NULL OR id = 7", "(id = 7)"),
        ("id = 7 OR 1 = 0", "(id = 7)"),
        ("NOT (id > 1 OR false)", "(id <= 1)"),
    ] {
        assert_eq!(
            details(&format!("SELECT * FROM accounts WHERE {condition}"), "Index Cond"),
            [range]
        );
    }
}

#[test]
fn a_false_condition_leaves_nothing_to_run() {
    let sql = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r WHERE 1 = 0";
    assert!(operators(sql).is_empty());
}

#[test]
fn an_equality_in_every_arm_of_an_or_is_a_key_of_the_join() {
    let sql = "SELECT * FROM (VALUES (1, 1), (2, 2)) a (i, x), (VALUES (1, 1), (2, 2)) b (j, y)
               WHERE i = j AND x < y OR x > y + 1 AND i = j";
    assert_eq!(details(sql, "Join Cond"), ["(column1 = column1)"]);
}

#[test]
fn a_left_join_to_a_unique_key_that_nothing_reads_is_dropped() {
    assert_eq!(
        operators("SELECT a.id FROM accounts a LEFT JOIN accounts b ON b.id = a.id + 1").len(),
        1
    );
}
