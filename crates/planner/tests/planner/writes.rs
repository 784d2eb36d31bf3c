//! How a write finds its rows, and which of its table's rules it must follow.

use ledgerline_catalog::RowLock;
use ledgerline_planner::plan::{Victims, WriteAction};

use crate::fixture::write_plan;

fn goes_straight_to_one_key(sql: &str) -> bool {
    matches!(write_plan(sql).action, WriteAction::Change(it) if matches!(it.victims, Victims::One(_)))
}

/// The names of the checks that it tests and of the secondary indexes that it maintains.
fn rules(sql: &str) -> Vec<String> {
    let target = write_plan(sql).target;
    let checks = target.checks.into_iter().map(|(name, _)| name);
    checks.chain(target.indexes.into_iter().map(|index| index.name)).collect()
}

#[test]
fn a_write_by_primary_key_needs_no_scan() {
    assert!(goes_straight_to_one_key("UPDATE accounts SET balance = balance - $2 WHERE id = $1"));
    assert!(!goes_straight_to_one_key("DELETE FROM accounts WHERE id > $1"));
}

#[test]
fn an_update_follows_only_the_rules_that_read_what_it_assigns() {
    assert_eq!(rules("UPDATE accounts SET balance = 0"), ["not_overdrawn"]);
    assert_eq!(rules("UPDATE accounts SET closed = true"), ["accounts_open"]);
    // Every index entry holds the row's key.
    assert_eq!(rules("UPDATE accounts SET id = id + 1"), ["accounts_email", "accounts_open"]);
}

#[test]
fn an_insert_follows_every_rule_and_a_delete_tests_no_check() {
    let insert = "INSERT INTO accounts (id) VALUES (1)";
    assert_eq!(rules(insert), ["not_overdrawn", "accounts_email", "accounts_open"]);
    assert_eq!(rules("DELETE FROM accounts"), ["accounts_email", "accounts_open"]);
}

#[test]
fn only_a_write_that_removes_a_key_starts_with_the_lock_that_blocks_foreign_keys() {
    assert_eq!(write_plan("UPDATE accounts SET balance = 0").target.lock, RowLock::NoKeyUpdate);
    assert_eq!(write_plan("DELETE FROM accounts").target.lock, RowLock::Update);
}
