//! Whether a volatile key is another expression of its aggregate or query, and so is computed once.
//!
//! PostgreSQL compares trees that have every `COLLATE` and every cast. Binding drops some of those, so
//! two expressions that are bound alike are compared as they are written too.

use std::mem::{Discriminant, discriminant};

use ledgerline_value::{Category, NO_TYPMOD, Result, SqlError, Type};
use pg_query::NodeEnum;
use pg_query::protobuf::{Alias, Node, ResTarget, SelectStmt};

use super::group::is_subquery;
use super::select::Targets;
use super::{Binder, inner, naming, required, strings};
use crate::expr::{ColId, Expr, Kind};
use ledgerline_catalog::parse::visit_nodes;

/// An argument or an earlier sort key.
pub(super) struct Input<'n> {
    /// Among the aggregate's inputs.
    pub position: usize,
    pub node: &'n Node,
    /// Before any conversion to the type that the aggregate takes.
    pub value: Expr,
    pub converted: Option<Expr>,
}

/// What binding may lose of one node of a parse tree.
#[derive(PartialEq)]
enum Part {
    Cast(Type, i32),
    Collate(Option<String>),
    Named(String),
    /// What a subquery calls an output.
    Output(String),
    /// What a subquery calls an item of its `FROM`, and that item's columns.
    Aliased(Vec<String>),
    Other(Discriminant<NodeEnum>),
}

/// Whether two copies of it could have different values.
pub fn varies(value: &Expr) -> bool {
    let is_volatile = |it: &Expr| matches!(&it.kind, Kind::Subquery(query) if query.volatile);
    value.is_volatile() || value.find(&is_volatile).is_some()
}

fn is_collate(part: &Part) -> bool {
    matches!(part, Part::Collate(_))
}

fn aliased(alias: &Alias) -> Part {
    let names = std::iter::once(alias.aliasname.as_str()).chain(strings(&alias.colnames));
    Part::Aliased(names.map(str::to_owned).collect())
}

fn name_of(output: &ResTarget) -> &str {
    match &output.val {
        Some(value) if output.name.is_empty() => naming::output_name(value),
        _ => &output.name,
    }
}

/// Whether only the first is wrapped in its `COLLATE`.
fn alone_collates(a: &[Part], b: &[Part]) -> bool {
    is_collate(&a[0]) && !b.contains(&a[0])
}

/// Whether it has a subquery or a string, of which binding drops aliases, `COLLATE` and casts.
fn may_have_lost_parts(value: &Expr) -> bool {
    let is_string = |it: &Expr| it.ty.element().unwrap_or(&it.ty).category() == Category::String;
    value.find(&|it| is_subquery(it) || is_string(it)).is_some()
}

/// The outermost expression that is written at a location.
fn node_at(select: &SelectStmt, location: i32) -> Option<Node> {
    let mut found = None;
    visit_nodes(&mut NodeEnum::SelectStmt(Box::new(select.clone())), &mut |node| {
        if found.is_none() && naming::location_of(node) == location {
            found = Some(Node { node: Some(node.clone()) });
        }
    });
    found
}

/// How an expression would stand for a key.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// As the key itself.
    Whole,
    /// As a part of an output, which may have a `COLLATE` around it.
    Part,
}

fn key_refusal() -> SqlError {
    let what = "a volatile key that differs from another expression of its query \
        only in casts, COLLATE or spelling";
    SqlError::unsupported(what).with_hint("Compute it in a subquery, and use its column.")
}

fn refusal() -> SqlError {
    let what = "an aggregate's volatile sort key that differs from another of its inputs \
        only in casts, COLLATE or spelling";
    SqlError::unsupported(what).with_hint("Compute it in a subquery, and sort by its column.")
}

impl Binder<'_> {
    /// The position of the input that a volatile key reads. `value` is what `key` was bound as.
    pub(super) fn input_like(
        &self,
        inputs: &[Input<'_>],
        key: &Node,
        value: &Expr,
    ) -> Result<Option<usize>> {
        for input in inputs {
            let is_alike = input.value.is_written_like(value);
            if !is_alike && !input.converted.as_ref().is_some_and(|it| it.is_written_like(value)) {
                continue;
            }
            let (a, b) = (self.outline(input.node)?, self.outline(key)?);
            // PostgreSQL looks past an argument's conversion, unless a `COLLATE` ends up above it.
            let last = a.iter().find(|part| !matches!(part, Part::Cast(..)));
            let hides_conversion = input.converted.is_some() && last.is_some_and(is_collate);
            match (hides_conversion, is_alike) {
                (false, false) => continue,
                (false, true) => {}
                (true, true) if is_collate(&a[0]) => continue,
                (true, _) => return Err(refusal()),
            }
            let adds_idle_cast = |a: &[Part], b: &[Part]| {
                matches!(a[0], Part::Cast(_, NO_TYPMOD))
                    && (input.value.typmod, value.typmod) == (NO_TYPMOD, NO_TYPMOD)
                    && a[1..] == *b
            };
            if a == b || adds_idle_cast(&a, &b) || adds_idle_cast(&b, &a) {
                return Ok(Some(input.position));
            }
            if !alone_collates(&a, &b) && !alone_collates(&b, &a) {
                return Err(refusal());
            }
        }
        Ok(None)
    }

    /// A clause's key. If it is volatile and written like a target or an earlier key, it is that one.
    pub(super) fn shared_key(
        &self,
        select: &SelectStmt,
        targets: &mut Targets,
        key: Expr,
    ) -> Result<Expr> {
        if !varies(&key) {
            return Ok(key);
        }
        self.require_unhoisted(&key)?;
        for other in targets.exprs.iter().chain(&targets.volatile_keys) {
            if self.is_same_key(select, other, &key)? {
                return Ok(other.clone());
            }
        }
        targets.volatile_keys.push(key.clone());
        Ok(key)
    }

    pub(super) fn is_same_key(&self, select: &SelectStmt, a: &Expr, b: &Expr) -> Result<bool> {
        self.stands_for(select, a, b, Role::Whole)
    }

    /// Makes each copy of a volatile key in `expr` read the key's column, as PostgreSQL's plan does.
    /// That plans each subquery apart, so a key that has one has no copies but itself.
    pub(super) fn read_key(
        &self,
        select: &SelectStmt,
        expr: &mut Expr,
        (id, key): &(ColId, Expr),
    ) -> Result<()> {
        if key.find(&is_subquery).is_none() {
            *expr = expr.rewrite::<SqlError>(&mut |node| {
                Ok(self.stands_for(select, node, key, Role::Part)?.then(|| node.stored_in(*id)))
            })?;
        } else if expr.location == key.location && *expr == *key {
            *expr = expr.stored_in(*id);
        }
        Ok(())
    }

    fn stands_for(&self, select: &SelectStmt, copy: &Expr, key: &Expr, role: Role) -> Result<bool> {
        if !copy.is_written_like(key) {
            return Ok(false);
        } else if !may_have_lost_parts(key) {
            return Ok(true);
        } else if copy.location < 0 && key.location < 0 {
            // A subscript has no location of its own.
            for (a, b) in copy.args.iter().zip(&key.args).filter(|(it, _)| varies(it)) {
                if !self.is_same_key(select, a, b)? {
                    return Ok(false);
                }
            }
            return Ok(true);
        } else if copy.location == key.location {
            return Ok(true);
        }
        let outline = |it: &Expr| {
            let node = (it.location >= 0).then(|| node_at(select, it.location)).flatten();
            self.outline(&node.ok_or_else(key_refusal)?)
        };
        let (a, b) = (outline(copy)?, outline(key)?);
        let is_idle_cast = |part: &Part| {
            matches!(part, Part::Cast(ty, NO_TYPMOD) if *ty == key.ty)
                && (copy.typmod, key.typmod) == (NO_TYPMOD, NO_TYPMOD)
        };
        let wraps_key = is_idle_cast(&a[0]) || role == Role::Part && is_collate(&a[0]);
        if a == b || wraps_key && a[1..] == b || is_idle_cast(&b[0]) && b[1..] == a {
            return Ok(true);
        }
        let is_alias = |part: &&Part| matches!(part, Part::Output(_) | Part::Aliased(_));
        if a.iter().filter(is_alias).ne(b.iter().filter(is_alias))
            || alone_collates(&b, &a)
            || role == Role::Whole && alone_collates(&a, &b)
        {
            return Ok(false);
        }
        Err(key_refusal())
    }

    /// A part for each node, the outermost first. References and literals are left to the bound expressions.
    fn outline(&self, node: &Node) -> Result<Vec<Part>> {
        let part = |node: &NodeEnum| {
            Ok(match node {
                NodeEnum::TypeCast(cast) => {
                    let name = required(&cast.type_name)?;
                    let (ty, typmod) = self.env.catalog.resolve_type(&self.path, name)?;
                    Part::Cast(ty, typmod)
                }
                NodeEnum::CollateClause(it) => {
                    Part::Collate(strings(&it.collname).pop().map(str::to_owned))
                }
                NodeEnum::NamedArgExpr(argument) => Part::Named(argument.name.clone()),
                NodeEnum::ResTarget(output) => Part::Output(name_of(output).to_owned()),
                NodeEnum::CommonTableExpr(query) => Part::Named(query.ctename.clone()),
                NodeEnum::RangeVar(it) if it.alias.is_some() => aliased(required(&it.alias)?),
                NodeEnum::RangeSubselect(it) if it.alias.is_some() => aliased(required(&it.alias)?),
                NodeEnum::RangeFunction(it) if it.alias.is_some() => aliased(required(&it.alias)?),
                NodeEnum::JoinExpr(it) if it.alias.is_some() => aliased(required(&it.alias)?),
                other => Part::Other(discriminant(other)),
            })
        };
        let mut parts = Vec::new();
        visit_nodes(&mut inner(node)?.clone(), &mut |node| parts.push(part(node)));
        parts.into_iter().collect()
    }
}
