//! `CREATE TYPE … AS ENUM`, and adding and renaming labels.

use ledgerline_catalog::{EnumLabel, EnumType, Object, Oid, Relation};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{AlterEnumStmt, CreateEnumStmt, ObjectType, Token};

use crate::Context;
use crate::ddl::access::MAX_NAME_BYTES;
use crate::ddl::dependency::{Item, dependents};
use crate::ddl::syntax::{Name, refuse, required, strings};
use crate::ddl::target;

pub(in crate::ddl) fn check_new_name(cx: &Context, schema: Oid, name: &str) -> Result<()> {
    if cx.require_free(schema, name).is_err() {
        bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
    }
    Ok(())
}

fn check_new_label(ty: &EnumType, label: &str) -> Result<()> {
    if label.len() > MAX_NAME_BYTES {
        bail!(INVALID_NAME, "invalid enum label \"{label}\"");
    }
    if ty.labels.iter().any(|known| known.name == label) {
        bail!(DUPLICATE_OBJECT, "enum label \"{label}\" already exists");
    }
    Ok(())
}

fn check_label_count(count: usize) -> Result<()> {
    /// Ranks lengthen as labels are appended, so a type's size grows with the square of their number.
    const MAX_LABELS: usize = 65_536;
    if count > MAX_LABELS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "an enum can have at most {MAX_LABELS} labels");
    }
    Ok(())
}

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &CreateEnumStmt) -> Result<()> {
    let Name { schema, name } = Name::from_parts(cx, &strings(&statement.type_name))?;
    let schema = cx.creation_schema(schema)?;
    cx.look_up(|cx| check_new_name(cx, schema, name))?;
    check_label_count(statement.vals.len())?;
    let oid = cx.new_oids(2)?;
    let mut ty = EnumType {
        oid,
        array_oid: oid + 1,
        schema,
        name: name.to_owned(),
        owner: cx.path.role,
        acl: None,
        comment: None,
        labels: Vec::new(),
    };
    for label in strings(&statement.vals) {
        cx.spend(ty.labels.len()).await?;
        check_new_label(&ty, label)?;
        let at = ty.labels.len();
        insert(cx, &mut ty, at, label)?;
    }
    cx.save(ty).await
}

fn insert(cx: &mut Context, ty: &mut EnumType, at: usize, label: &str) -> Result<()> {
    check_label_count(ty.labels.len() + 1)?;
    let below = at.checked_sub(1).map_or(&[][..], |below| &ty.labels[below].rank);
    let rank = rank_between(below, ty.labels.get(at).map(|above| &above.rank[..]));
    ty.labels.insert(at, EnumLabel { oid: cx.new_oids(1)?, name: label.to_owned(), rank });
    Ok(())
}

/// Returns a rank that sorts after `below` and before `above`. Ranks are read as fractions in base
/// 256, so a digit is added whenever the neighbours leave no room in the digits so far.
fn rank_between(below: &[u8], mut above: Option<&[u8]>) -> Vec<u8> {
    let mut rank = Vec::new();
    loop {
        let digit_of = |other: &[u8]| other.get(rank.len()).copied().unwrap_or(0);
        let low = digit_of(below);
        let free_digit = match above.map(digit_of) {
            // Labels are usually appended, and the smallest step keeps their ranks short.
            None => low.checked_add(1),
            Some(high) if high == low => None,
            Some(high) if high == low + 1 => {
                above = None;
                None
            }
            Some(high) => Some(low.midpoint(high)),
        };
        rank.push(free_digit.unwrap_or(low));
        if free_digit.is_some() {
            return rank;
        }
    }
}

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterEnumStmt) -> Result<()> {
    let name = Name::from_parts(cx, &strings(&statement.type_name))?;
    let item = cx.look_up(|cx| target::enum_or_domain(cx, name, ObjectType::ObjectType))?;
    target::claim(cx, item, LockMode::AccessExclusive).await?;
    let Item::Enum(oid) = item else { bail!(WRONG_OBJECT_TYPE, "{} is not an enum", name.name) };
    let mut ty = EnumType::clone(required(&cx.catalog.enum_type(oid))?);
    let label = &statement.new_val;

    let position = |label: &str| {
        let at = ty.labels.iter().position(|known| known.name == label);
        at.ok_or_else(|| {
            error!(INVALID_PARAMETER_VALUE, "\"{label}\" is not an existing enum label")
        })
    };
    let renamed =
        (!statement.old_val.is_empty()).then(|| position(&statement.old_val)).transpose()?;
    let check_free =
        |cx: &Context| check_new_label(required(&cx.catalog.enum_type(ty.oid))?, label);
    if !cx.should_create(statement.skip_if_new_val_exists, check_free)? {
        return Ok(());
    }
    if let Some(at) = renamed {
        let spelt_out = is_spelt_out(cx, oid, &statement.old_val);
        refuse(
            spelt_out,
            "renaming an enum label that a default, constraint, index, policy or view names",
        )?;
        ty.labels[at].name = label.clone();
    } else {
        let at = match statement.new_val_neighbor.as_str() {
            "" => ty.labels.len(),
            neighbor => position(neighbor)? + usize::from(statement.new_val_is_after),
        };
        insert(cx, &mut ty, at, label)?;
        cx.transaction.new_labels.push((ty.oid, ty.labels[at].rank.clone()));
    }
    // A statement that locks a row reads its newest version, and streams it, by the labels in its plan.
    let tables = cx
        .catalog
        .user_relations()
        .filter(|it| it.table().is_some() && it.stores(|ty| ty.oid() == oid));
    let tables: Vec<_> = tables.map(|it| it.oid).collect();
    let ty = Object::from(ty);
    let claims = cx.catalog.claims_for(cx.catalog.object(oid), Some(&ty));
    cx.claim_when_free(claims, &tables, LockMode::Exclusive).await?;
    cx.save(ty).await
}

/// Stored SQL holds labels in strings, and does not say which strings those are. So this looks for the
/// label in any string where the type could be in play.
fn is_spelt_out(cx: &Context, oid: Oid, label: &str) -> bool {
    let users = dependents(&cx.catalog, Item::Enum(oid));
    let in_relation = |relation: &Relation| {
        let uses_type = users.iter().any(|(user, _)| user.relation() == Some(relation.oid))
            || relation.stores(|ty| ty.oid() == oid);
        let mut of_policies = relation.policies().iter().flat_map(|policy| policy.conditions());
        relation.definition().is_some_and(|view| may_spell(&view.query.sql, label))
            || of_policies.any(|condition| may_spell(&condition.text.sql, label))
            || uses_type
                && relation.clone().expressions_mut().iter().any(|e| may_spell(&e.sql, label))
    };
    let mut defaults = cx.catalog.functions().flat_map(|f| &f.parameters).flat_map(|p| &p.default);
    cx.catalog.user_relations().any(|relation| in_relation(relation))
        || cx
            .catalog
            .domains()
            .flat_map(|it| it.expressions())
            .any(|it| it.uses.contains(&oid) && may_spell(&it.sql, label))
        || defaults.any(|default| may_spell(&default.sql, label))
        || cx.catalog.functions().any(|it| it.bound.is_some() && may_spell(&it.body, label))
}

/// Whether some string in `sql` is the label, or an array or a row that may have it as an element.
fn may_spell(sql: &str, label: &str) -> bool {
    // Each level of quoting adds only these.
    let unquoted = |text: &str| text.replace(['\'', '"', '\\'], "");
    let (label, Ok(tokens)) = (unquoted(label), pg_query::scan_tokens(sql)) else { return true };
    tokens.iter().filter(|token| token.token() == Token::Sconst).any(|token| {
        let written = &sql[token.start as usize..token.end as usize];
        let string = unquoted(written.strip_prefix('E').unwrap_or(written));
        let is_edge =
            |next: Option<char>| next.is_none_or(|next| !next.is_alphanumeric() && next != '_');
        let is_element = |at: usize| {
            string[at..].strip_prefix(&label).is_some_and(|after| is_edge(after.chars().next()))
                && is_edge(string[..at].chars().next_back())
        };
        // It begins as an array does, but no array's text is one.
        let is_json_object =
            || serde_json::from_str::<serde_json::Map<_, _>>(written.trim_matches('\'')).is_ok();
        string == label
            || string.trim_start().starts_with(['{', '(', '['])
                && string.char_indices().any(|(at, _)| is_element(at))
                && !is_json_object()
    })
}
