//! Which index is read, and how much of it.

use crate::fixture::{details, operators};

#[test]
fn an_equality_is_looked_up_and_other_conditions_stay_as_filters() {
    let sql = "SELECT balance FROM accounts WHERE email = $1 AND region > $2";
    assert_eq!(operators(sql), ["Index Scan using accounts_email on accounts"]);
    assert_eq!(details(sql, "Index Cond"), ["(email = $1)"]);
    assert_eq!(details(sql, "Filter"), ["(region > $2)"]);
}

#[test]
fn an_index_serves_equalities_on_its_first_columns_and_a_range_on_the_next() {
    let sql = "SELECT amount FROM payments WHERE created >= $2 AND $1 = payer AND created < $3";
    assert_eq!(details(sql, "Index Cond"), ["(payer = $1) AND (created >= $2) AND (created < $3)"]);
    assert!(details(sql, "Filter").is_empty());
    let without_the_first = "SELECT amount FROM payments WHERE created >= $1";
    assert_eq!(operators(without_the_first), ["Seq Scan on payments"]);
}

#[test]
fn an_index_that_has_all_the_columns_is_read_alone() {
    let sql = "SELECT id, created FROM payments WHERE payer = $1";
    assert_eq!(operators(sql), ["Index Only Scan using payments_payer on payments"]);
}

#[test]
fn an_index_gives_an_order_in_either_direction_and_spares_the_sort() {
    let sql = "SELECT amount FROM payments WHERE payer = $1 ORDER BY created DESC LIMIT 10";
    assert_eq!(operators(sql), ["Limit", "Index Scan Backward using payments_payer on payments"]);
    let nulls_elsewhere = sql.replace("DESC", "DESC NULLS LAST");
    assert!(operators(&nulls_elsewhere).contains(&"Sort".to_owned()));
}

#[test]
fn an_index_that_takes_more_conditions_is_preferred_to_a_prefix_of_the_primary_key() {
    let sql = "SELECT code FROM orders WHERE shop = $1 AND till = $2 AND buyer = $3";
    assert_eq!(operators(sql), ["Index Scan using orders_buyer on orders"]);
    let latest = format!("{sql} ORDER BY id DESC LIMIT 1");
    assert_eq!(operators(&latest), ["Limit", "Index Scan Backward using orders_buyer on orders"]);
    let of_any_buyer = "SELECT code FROM orders WHERE shop = $1 AND till = $2";
    assert_eq!(operators(of_any_buyer), ["Index Scan using orders_pkey on orders"]);
}

#[test]
fn a_whole_unique_key_is_preferred_to_any_range() {
    let sql = "SELECT buyer FROM orders WHERE shop = $1 AND till = $2 AND id > $3 AND code = $4";
    assert_eq!(operators(sql), ["Index Scan using orders_code on orders"]);
}

#[test]
fn a_partial_index_is_used_only_if_the_query_implies_its_predicate() {
    let sql = "SELECT balance FROM accounts WHERE region = $1";
    assert_eq!(operators(sql), ["Seq Scan on accounts"]);
    let open = format!("{sql} AND NOT closed");
    assert_eq!(operators(&open), ["Index Scan using accounts_open on accounts"]);
}

#[test]
fn a_pattern_s_prefix_narrows_the_scan_and_the_pattern_is_still_tested() {
    let sql = "SELECT balance FROM accounts WHERE email LIKE 'ab%z'";
    assert_eq!(details(sql, "Index Cond"), ["(email >= 'ab') AND (email < 'ac')"]);
    assert_eq!(details(sql, "Filter").len(), 1);
}

#[test]
fn a_list_of_values_is_one_scan_however_it_is_written() {
    for condition in ["id IN ($1, $2)", "id = ANY ($1)"] {
        let sql = format!("SELECT email FROM accounts WHERE {condition}");
        assert_eq!(operators(&sql), ["Index Scan using accounts_pkey on accounts"], "{condition}");
        assert!(details(&sql, "Filter").is_empty(), "{condition}");
    }
}

#[test]
fn each_alternative_of_an_or_may_use_its_own_index() {
    let sql = "SELECT balance FROM accounts WHERE id = $1 OR email = $2";
    assert_eq!(
        operators(sql),
        [
            "Append",
            "Index Scan using accounts_pkey on accounts",
            "Index Scan using accounts_email on accounts"
        ]
    );
}

#[test]
fn a_volatile_value_is_never_a_key() {
    let sql = "SELECT email FROM accounts WHERE id = (random() * 10)::bigint";
    assert_eq!(operators(sql), ["Seq Scan on accounts"]);
}

#[test]
fn a_filter_enters_a_subquery_unless_that_has_a_limit() {
    let sql = "SELECT * FROM (SELECT id, email FROM accounts) a WHERE id = $1";
    assert_eq!(details(sql, "Index Cond"), ["(id = $1)"]);
    let limited = sql.replace("accounts)", "accounts LIMIT 5)");
    assert!(details(&limited, "Index Cond").is_empty());
}
