//! The types that expressions and parameters get. They are PostgreSQL's.

use ledgerline_value::{Type, state};

use crate::fixture::OWNER;

fn type_of(expression: &str) -> Type {
    let planned = OWNER.plan(&format!("SELECT {expression} FROM accounts")).unwrap();
    planned.columns.unwrap().remove(0).ty
}

fn parameters(sql: &str) -> Vec<Type> {
    OWNER.plan(sql).unwrap().param_types
}

#[test]
fn a_literal_has_the_narrowest_usual_type_that_holds_it() {
    assert_eq!(type_of("1"), Type::Int4);
    assert_eq!(type_of("3000000000"), Type::Int8);
    assert_eq!(type_of("1.5"), Type::Numeric);
    assert_eq!(type_of("'1'"), Type::Text);
}

#[test]
fn operands_and_branches_are_widened_to_a_common_type() {
    assert_eq!(type_of("region + id"), Type::Int8);
    assert_eq!(type_of("balance * region"), Type::Numeric);
    assert_eq!(type_of("balance * 2::float4"), Type::Float8);
    assert_eq!(type_of("CASE WHEN closed THEN region ELSE balance END"), Type::Numeric);
    assert_eq!(OWNER.columns("SELECT id FROM regions UNION SELECT id FROM accounts"), ["id int8"]);
}

#[test]
fn a_sum_is_wider_than_what_it_adds() {
    assert_eq!(type_of("sum(region)"), Type::Int8);
    assert_eq!(type_of("sum(id)"), Type::Numeric);
    assert_eq!(type_of("max(region)"), Type::Int4);
}

#[test]
fn a_parameter_takes_its_type_from_where_it_stands() {
    let query = "SELECT id FROM accounts WHERE email = $1 AND region = ANY ($2) LIMIT $3";
    assert_eq!(parameters(query), [Type::Text, Type::Int4.array(), Type::Int8]);
    let insert = "INSERT INTO payments (amount, created) VALUES ($1, $2)";
    assert_eq!(parameters(insert), [Type::Numeric, Type::TimestampTz]);
}

#[test]
fn a_parameter_that_is_skipped_has_no_type() {
    assert_eq!(OWNER.error("SELECT $2::int").state, state::INDETERMINATE_DATATYPE);
}

#[test]
fn an_assignment_narrows_a_number_but_does_not_read_one_from_text() {
    assert!(OWNER.plan("UPDATE accounts SET region = balance").is_ok());
    assert_eq!(OWNER.error("UPDATE accounts SET region = email").state, state::DATATYPE_MISMATCH);
}

#[test]
fn what_does_not_fit_is_refused_before_any_row_is_read() {
    for (condition, expected) in [
        ("email = id", state::UNDEFINED_FUNCTION),
        ("region", state::DATATYPE_MISMATCH),
        ("region = 'north'", state::INVALID_TEXT_REPRESENTATION),
        ("count(*) > 1", state::GROUPING_ERROR),
    ] {
        let error = OWNER.error(&format!("SELECT id FROM accounts WHERE {condition}"));
        assert_eq!(error.state, expected, "{condition}");
    }
}
