//! What names mean, and who may use them.

use ledgerline_value::state;

use crate::fixture::{CLERK, OWNER, Session};

#[test]
fn the_first_schema_in_the_path_that_has_a_name_wins() {
    let archive_first = Session { schemas: &["archive", "public"], ..OWNER };
    assert_eq!(OWNER.columns("SELECT id FROM accounts"), ["id int8"]);
    assert_eq!(archive_first.columns("SELECT id FROM accounts"), ["id int4"]);
    assert_eq!(archive_first.columns("SELECT id FROM public.accounts"), ["id int8"]);
    assert_eq!(archive_first.columns("SELECT id FROM payments"), ["id int8"]);
}

#[test]
fn a_with_query_hides_a_table_but_not_its_qualified_name() {
    let with = "WITH regions AS (SELECT true AS id)";
    assert_eq!(OWNER.columns(&format!("{with} SELECT id FROM regions")), ["id bool"]);
    assert_eq!(OWNER.columns(&format!("{with} SELECT id FROM public.regions")), ["id int4"]);
}

#[test]
fn an_alias_hides_its_table_s_name() {
    assert_eq!(OWNER.columns("SELECT a.email FROM accounts a"), ["email text"]);
    assert_eq!(OWNER.error("SELECT accounts.email FROM accounts a").state, state::UNDEFINED_TABLE);
}

#[test]
fn a_column_of_two_tables_is_ambiguous_unless_they_are_joined_by_it() {
    assert_eq!(OWNER.error("SELECT id FROM accounts, regions").state, state::AMBIGUOUS_COLUMN);
    assert_eq!(OWNER.columns("SELECT id FROM regions JOIN accounts USING (id)"), ["id int8"]);
}

#[test]
fn a_subquery_prefers_its_own_columns_to_the_enclosing_query_s() {
    let sql = "SELECT (SELECT id FROM regions) AS own, (SELECT email FROM regions) AS outside FROM accounts";
    assert_eq!(OWNER.columns(sql), ["own int4", "outside text"]);
}

#[test]
fn only_a_lateral_subquery_sees_its_neighbours() {
    let lateral = "SELECT s.* FROM accounts a, LATERAL (SELECT a.email) s";
    assert_eq!(OWNER.columns(lateral), ["email text"]);
    assert_eq!(OWNER.error(&lateral.replace("LATERAL", "")).state, state::UNDEFINED_TABLE);
}

#[test]
fn an_unknown_column_is_reported_where_it_was_written() {
    let error = OWNER.error("SELECT id, nothing FROM regions");
    assert_eq!((error.state, error.position), (state::UNDEFINED_COLUMN, Some(11)));
}

#[test]
fn an_ungrouped_column_may_be_read_only_with_its_table_s_primary_key() {
    assert!(OWNER.plan("SELECT email FROM accounts GROUP BY id").is_ok());
    assert_eq!(
        OWNER.error("SELECT email FROM accounts GROUP BY region").state,
        state::GROUPING_ERROR
    );
}

#[test]
fn privileges_are_checked_on_every_table_however_deeply_it_is_nested() {
    let clerk = Session { role: CLERK, ..OWNER };
    assert!(clerk.plan("SELECT name FROM regions").is_ok());
    for sql in [
        "SELECT name FROM regions WHERE EXISTS (SELECT FROM accounts)",
        "UPDATE regions SET name = 'north'",
        "SELECT name FROM regions FOR UPDATE",
    ] {
        assert_eq!(clerk.error(sql).state, state::INSUFFICIENT_PRIVILEGE, "{sql}");
    }
}
