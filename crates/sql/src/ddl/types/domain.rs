//! `CREATE DOMAIN` and `ALTER DOMAIN`.

use std::sync::Arc;

use ledgerline_catalog::{Check, Collation, Column, ColumnId, Domain, Oid, Relation};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::bind_stored;
use ledgerline_planner::expr::{ColId, Expr};
use ledgerline_value::{Category, FullType, Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterDomainStmt, ConstrType, Constraint, CreateDomainStmt, Node, ObjectType,
};

use super::enums;
use crate::Context;
use crate::ddl::definition::stored_sql;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::{Name, each, refuse, required, strings};
use crate::ddl::table::rewrite;
use crate::ddl::table::rewrite::Rule;
use crate::ddl::target;
use crate::statement::scalar::Scalar;

pub(in crate::ddl) fn draft(cx: &Context, oid: Oid) -> Result<Domain> {
    Ok(Domain::clone(required(&cx.catalog.domain(oid))?))
}

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &CreateDomainStmt) -> Result<()> {
    let Name { schema, name } = Name::from_parts(cx, &strings(&statement.domainname))?;
    let schema = cx.creation_schema(schema)?;
    cx.look_up(|cx| enums::check_new_name(cx, schema, name))?;
    let (under, typmod) = cx.catalog.resolve_type(&cx.path, required(&statement.type_name)?)?;
    if matches!(under.innermost().category(), Category::Pseudo | Category::Unknown) {
        bail!(DATATYPE_MISMATCH, "\"{under}\" is not a valid base type for a domain");
    }
    refuse(under.innermost().category() == Category::Composite, "a domain over a composite type")?;
    let collation = statement.coll_clause.as_ref().map(|clause| strings(&clause.collname));
    let collation = Collation::named(&collation.unwrap_or_default(), &under)?;
    let inherited = cx.catalog.domains_of(&under).next().and_then(|it| it.default.clone());
    let mut domain = Domain {
        oid: cx.new_oids(2)?,
        schema,
        name: name.to_owned(),
        owner: cx.path.role,
        acl: None,
        comment: None,
        collation: collation.or(cx.catalog.domain_collation(&under)),
        default: inherited,
        under,
        typmod,
        not_null: false,
        checks: Vec::new(),
    };
    domain.to_type().check_nesting()?;

    let (mut has_default, mut nullability) = (false, None);
    for constraint in each!(statement.constraints, Constraint) {
        match constraint.contype() {
            ConstrType::ConstrDefault => {
                if std::mem::replace(&mut has_default, true) {
                    bail!(SYNTAX_ERROR, "multiple default expressions");
                }
                set_default(cx, &mut domain, constraint.raw_expr.as_deref())?;
            }
            kind @ (ConstrType::ConstrNull | ConstrType::ConstrNotnull) => {
                if *nullability.get_or_insert(kind) != kind {
                    bail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL constraints");
                }
                domain.not_null = kind == ConstrType::ConstrNotnull;
            }
            _ => drop(add_check(cx, &mut domain, constraint)?),
        }
    }
    cx.save(domain).await
}

fn set_default(cx: &Context, domain: &mut Domain, default: Option<&Node>) -> Result<()> {
    let column = Column::new(
        &domain.name,
        FullType { ty: domain.under.clone(), typmod: domain.typmod, collation: domain.collation },
    );
    let default = default.map(|node| stored_sql::default(cx, node, &column)).transpose()?;
    domain.default = default.flatten();
    Ok(())
}

fn add_check(cx: &mut Context, domain: &mut Domain, constraint: &Constraint) -> Result<Check> {
    use ConstrType::*;
    match constraint.contype() {
        ConstrCheck if constraint.is_no_inherit => {
            bail!(INVALID_OBJECT_DEFINITION, "a domain's check cannot be marked NO INHERIT")
        }
        ConstrCheck => {}
        ConstrPrimary | ConstrUnique | ConstrExclusion | ConstrForeign => {
            bail!(SYNTAX_ERROR, "key constraints are not possible for domains")
        }
        _ => return Err(SqlError::unsupported("this kind of constraint on a domain")),
    }
    let is_taken = |name: &str| domain.checks.iter().any(|check| check.name == name);
    let name = match constraint.conname.as_str() {
        "" => crate::ddl::access::free_name(&domain.name, "", "check", is_taken),
        name => require_free(domain, name).map(|()| name.to_owned())?,
    };
    let node = required(&constraint.raw_expr)?;
    let (_, expression) =
        stored_sql::condition(cx, node, &domain.value_row(), "check constraint", "CHECK")?;
    let validated = !constraint.skip_validation;
    let check = Check { oid: cx.new_oids(1)?, name, expression, validated, comment: None };
    domain.checks.push(check.clone());
    domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(check)
}

fn require_free(domain: &Domain, name: &str) -> Result<()> {
    if check_named(domain, name).is_ok() {
        bail!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for domain \"{}\" already exists",
            domain.name
        );
    }
    Ok(())
}

fn check_named(domain: &Domain, name: &str) -> Result<usize> {
    domain.checks.iter().position(|check| check.name == name).ok_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "constraint \"{name}\" of domain \"{}\" does not exist", domain.name
        )
    })
}

fn find(cx: &Context, parts: &[&str]) -> Result<Oid> {
    match target::enum_or_domain(cx, Name::from_parts(cx, parts)?, ObjectType::ObjectDomain)? {
        Item::Domain(oid) => Ok(oid),
        other => Err(SqlError::internal(format!("{other:?} was taken for a domain"))),
    }
}

pub(in crate::ddl) fn find_check(cx: &Context, domain: &[&str], name: &str) -> Result<Item> {
    let domain = draft(cx, find(cx, domain)?)?;
    Ok(Item::DomainCheck(domain.oid, domain.checks[check_named(&domain, name)?].oid))
}

pub(in crate::ddl) async fn rename_check(
    cx: &mut Context,
    domain: Oid,
    check: Oid,
    name: &str,
) -> Result<()> {
    require_free(&draft(cx, domain)?, name)?;
    change_check(cx, domain, check, |check| name.clone_into(&mut check.name)).await
}

pub(in crate::ddl) async fn change_check(
    cx: &mut Context,
    domain: Oid,
    check: Oid,
    change: impl FnOnce(&mut Check),
) -> Result<()> {
    let mut domain = draft(cx, domain)?;
    if let Some(check) = domain.checks.iter_mut().find(|it| it.oid == check) {
        change(check);
    }
    domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
    cx.save(domain).await
}

/// Does nothing if the same statement has dropped the whole domain.
pub(in crate::ddl) async fn drop_check(cx: &mut Context, domain: Oid, check: Oid) -> Result<()> {
    let Some(mut domain) = cx.catalog.domain(domain).map(|it| Domain::clone(it)) else {
        return Ok(());
    };
    domain.checks.retain(|it| it.oid != check);
    cx.save(domain).await
}

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterDomainStmt) -> Result<()> {
    let oid = cx.look_up(|cx| find(cx, &strings(&statement.type_name)))?;
    target::claim(cx, Item::Domain(oid), LockMode::AccessExclusive).await?;
    // From here on, no table can gain a column of the domain.
    cx.lock_object(oid, LockMode::AccessExclusive).await?;
    let mut domain = draft(cx, oid)?;
    let definition = statement.def.as_deref();
    // These letters are the parser's names for the statement's forms.
    match (statement.subtype.as_str(), definition.and_then(|it| it.node.as_ref())) {
        ("T", _) => set_default(cx, &mut domain, definition)?,
        ("N", _) => domain.not_null = false,
        ("O", _) if domain.not_null => {}
        ("O", _) => {
            validate(cx, &domain, None).await?;
            domain.not_null = true;
        }
        ("C", Some(NodeEnum::Constraint(constraint))) => {
            let check = add_check(cx, &mut domain, constraint)?;
            if check.validated {
                validate(cx, &domain, Some(&check)).await?;
            }
        }
        ("V", _) => {
            let at = check_named(&domain, &statement.name)?;
            // The owner may have written the check, for a more powerful role to validate.
            let check = Some(&domain.checks[at]);
            cx.as_owner(domain.owner, async |cx| validate(cx, &domain, check).await).await?;
            domain.checks[at].validated = true;
        }
        ("X", _) => {
            let found = check_named(&domain, &statement.name);
            let Some(at) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
            domain.checks.remove(at);
        }
        _ => return Err(SqlError::unsupported("this form of ALTER DOMAIN")),
    }
    let before = cx.catalog.clone();
    cx.save(domain).await?;
    crate::ddl::table::partition::confirm_routable(cx, &before)
}

/// Returns the stored columns of the domain, and of the domains over it.
pub(super) fn columns_of(cx: &Context, domain: &Domain) -> Result<Vec<(Arc<Relation>, ColumnId)>> {
    let mut found = Vec::new();
    for table in cx.catalog.user_relations().filter(|it| it.table().is_some()) {
        for (id, column) in table.live_columns().filter(|(_, it)| it.ty.holds(domain.oid)) {
            // PostgreSQL too looks inside no array or row.
            if cx.catalog.domains_of(&column.ty).all(|it| it.oid != domain.oid) {
                return Err(used_by_column(&domain.name, table, column));
            }
            found.push((table.clone(), id));
        }
    }
    Ok(found)
}

pub(in crate::ddl) fn used_by_column(ty: &str, table: &Relation, column: &Column) -> SqlError {
    let column = format!("{}.{}", table.name, column.name);
    error!(FEATURE_NOT_SUPPORTED, "cannot alter type \"{ty}\" because column \"{column}\" uses it")
}

/// Tests every stored value against a check, or without one against `NOT NULL`. The tables' writers
/// are kept out until the transaction ends, and then plan again.
async fn validate(cx: &mut Context, domain: &Domain, check: Option<&Check>) -> Result<()> {
    let columns = columns_of(cx, domain)?;
    for (table, _) in &columns {
        cx.lock_object(table.oid, LockMode::Share).await?;
        cx.require_unused(table, "ALTER DOMAIN")?;
    }
    for (table, id) in columns {
        let name = &table.columns[id].name;
        let place = format!("column \"{name}\" of table \"{}\"", table.name);
        let (rule, violation) = match check {
            None => (Rule::NotNull(id), error!(NOT_NULL_VIOLATION, "{place} contains null values")),
            Some(check) => (
                Rule::NotFalse(Box::new(over_column(cx, domain, check, id)?)),
                error!(CHECK_VIOLATION, "{place} contains values that violate the new constraint"),
            ),
        };
        rewrite::verify(cx, &table, rule, violation.with_column(name)).await?;
    }
    Ok(())
}

/// Compiles a check with a table's column in the place of `VALUE`.
pub(super) fn over_column(
    cx: &Context,
    domain: &Domain,
    check: &Check,
    id: ColumnId,
) -> Result<Scalar> {
    let condition = bind_stored(cx.plan_env(), &domain.value_row(), &check.expression)?;
    let condition = condition.rewrite::<SqlError>(&mut |node| {
        Ok(node.as_column().map(|_| Expr::column(ColId(id), node.ty.clone())))
    })?;
    Ok(Scalar::new(cx, &condition, Vec::new()))
}
