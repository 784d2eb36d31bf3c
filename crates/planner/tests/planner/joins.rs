//! The order of joins, and how each is run.

use crate::fixture::{details, operators};

/// The tables in the order in which they are first read.
fn join_order(sql: &str) -> Vec<String> {
    let scans = operators(sql).into_iter().filter_map(|title| {
        let (_, table) = title.split_once(" on ")?;
        table.split(' ').next().map(str::to_owned)
    });
    let mut tables: Vec<_> = scans.collect();
    tables.dedup();
    tables
}

#[test]
fn a_join_starts_from_the_narrowest_table_whatever_the_order_of_from() {
    let conditions = "p.payer = a.id AND a.region = r.id AND p.id = $1";
    for from in [
        "payments p, accounts a, regions r",
        "regions r, accounts a, payments p",
        "accounts a, regions r, payments p",
    ] {
        let sql = format!("SELECT r.name FROM {from} WHERE {conditions}");
        assert_eq!(join_order(&sql), ["payments", "accounts", "regions"], "{from}");
    }
}

#[test]
fn a_table_with_a_join_condition_comes_before_one_without() {
    let sql = "SELECT 1 FROM regions r, payments p, accounts a
               WHERE r.id = $1 AND a.region = r.id AND p.payer = a.id";
    assert_eq!(join_order(sql), ["regions", "accounts", "payments"]);
}

#[test]
fn one_row_s_partners_are_looked_up() {
    let sql =
        "SELECT p.amount FROM payments p JOIN accounts a ON p.payer = a.id WHERE a.email = $1";
    assert_eq!(
        operators(sql),
        [
            "Nested Loop Join",
            "Index Only Scan using accounts_email on accounts a",
            "Index Scan using payments_payer on payments p",
        ]
    );
}

#[test]
fn a_join_of_unknown_size_is_prepared_both_to_look_up_and_to_hash() {
    let sql = "SELECT a.email FROM payments p LEFT JOIN accounts a ON a.email = p.note";
    assert_eq!(operators(sql)[0], "Nested Loop, then Hash Left Join");
}

#[test]
fn a_join_that_no_index_serves_is_hashed() {
    let sql = "SELECT p.id FROM payments p JOIN regions r ON r.name = p.note";
    assert_eq!(operators(sql)[0], "Hash Join");
}

#[test]
fn an_outer_join_keeps_its_order_unless_a_filter_rejects_its_nulls() {
    let join = "SELECT a.email, p.id FROM accounts a LEFT JOIN payments p ON p.payer = a.id";
    assert_eq!(join_order(&format!("{join} AND p.id = $1")), ["accounts", "payments"]);
    assert_eq!(join_order(&format!("{join} WHERE p.id IS NULL")), ["accounts", "payments"]);
    assert_eq!(join_order(&format!("{join} WHERE p.id = $1")), ["payments", "accounts"]);
}

#[test]
fn a_lateral_subquery_comes_after_what_it_reads() {
    let sql = "SELECT 1 FROM accounts a, LATERAL (SELECT a.email FROM regions WHERE id = 1) r";
    assert_eq!(join_order(sql), ["accounts", "regions"]);
}

#[test]
fn a_list_of_keys_comes_before_the_table_that_it_looks_up() {
    let sql = "SELECT o.code FROM orders o JOIN unnest($1::int[]) wanted ON o.id = wanted
               WHERE o.shop = $2 AND o.till = $3";
    assert_eq!(operators(sql)[..2], ["Nested Loop, then Hash Join", "Function Scan"]);
    assert_eq!(details(sql, "Index Cond")[0], "(shop = $2) AND (till = $3) AND (id = wanted)");
    let by_no_key = "SELECT p.id FROM payments p JOIN unnest($1::text[]) wanted ON p.note = wanted
                     WHERE p.payer = $2";
    assert_eq!(operators(by_no_key)[1], "Index Scan using payments_payer on payments p");
}

#[test]
fn a_value_that_is_given_for_one_side_narrows_the_other() {
    let sql = "SELECT a.code FROM orders a JOIN orders b ON a.shop = b.shop AND a.id = b.buyer
               WHERE a.shop = $1 AND a.till = $2 AND b.till = $3 AND b.id > $4";
    assert_eq!(details(sql, "Index Cond")[0], "(shop = $1) AND (till = $3) AND (id > $4)");
    let outer = sql.replace("JOIN", "LEFT JOIN").replace("AND b.till = $3 AND b.id > $4", "");
    assert_eq!(details(&outer, "Index Cond")[0], "(shop = $1) AND (till = $2)");
}

#[test]
fn a_call_that_may_write_comes_after_a_join_that_starts_from_a_list_of_keys() {
    let sql = "SELECT paid FROM orders o
               JOIN (SELECT pay() AS paid, id FROM unnest($1::int[]) id) k ON o.id = k.id
               WHERE o.shop = $2 AND o.till = $3";
    assert_eq!(operators(sql)[..3], ["Call", "Nested Loop, then Hash Join", "Function Scan"]);
}

#[test]
fn a_long_chain_is_followed_from_its_known_key_whatever_the_order_of_from() {
    const TABLES: usize = 101;
    let links =
        String::from_iter((1..TABLES).map(|at| format!(" AND p{}.payer = p{at}.id", at - 1)));
    let lookups = (0..TABLES).map(|at| format!("Index Scan using payments_pkey on payments p{at}"));
    for stride in [1, 37, 50, 100] {
        let from =
            Vec::from_iter((1..=TABLES).map(|at| format!("payments p{}", at * stride % TABLES)));
        let mut scans =
            operators(&format!("SELECT 1 FROM {} WHERE p0.id = $1{links}", from.join(", ")));
        scans.retain(|title| title.contains("Scan"));
        assert_eq!(scans, Vec::from_iter(lookups.clone()));
    }
}
