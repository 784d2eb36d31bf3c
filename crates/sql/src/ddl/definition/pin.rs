//! Writing what the binder chose into a parse tree that will be stored, and confirming the result.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_catalog::Namer;
use ledgerline_catalog::mentions::with_walk_stack;
use ledgerline_catalog::parse::{parse_expression, visit_nodes};
use ledgerline_planner::bind::{Choices, Location, RoutineCall};
use ledgerline_value::{NO_TYPMOD, Result, SqlError, Type};
use pg_query::NodeEnum;
use pg_query::protobuf::{self, Alias, FuncCall, Node, TypeCast, a_const};

use super::deparse::{deparse, deparse_expression};
use crate::Context;
use crate::ddl::syntax::{refuse, required};

/// Gives each user's function its schema, and its arguments their casts, so that no other function can
/// take the call. Spells out the literals that depend on the time zone, the clock or the search path.
pub(in crate::ddl) fn pin(cx: &Context, node: &NodeEnum, choices: &Choices) -> Result<NodeEnum> {
    refuse(
        choices.spellings.iter().any(|(at, all)| all.len() > 1 || choices.verbatim.contains(at)),
        "storing one string as a local time and as another type",
    )?;
    pin_with(cx, node, choices, |ty| !is_cut_by_cast(ty))
}

/// As [`pin`], but with every cast, as a dump needs to choose among overloads.
pub(in crate::ddl) fn pin_for_dump(
    cx: &Context,
    node: &NodeEnum,
    choices: &Choices,
) -> Result<NodeEnum> {
    pin_with(cx, node, choices, |_| true)
}

/// Whether an explicit cast to it may cut short a string that an argument's conversion refuses. Such a
/// cast is not stored: a text's `uses` keep other overloads away from its call.
pub(in crate::ddl) fn is_cut_by_cast(ty: &Type) -> bool {
    matches!(ty, Type::Composite(_)) || ty.holds_domain()
}

fn pin_with(
    cx: &Context,
    node: &NodeEnum,
    choices: &Choices,
    writes_cast: fn(&Type) -> bool,
) -> Result<NodeEnum> {
    let (namer, has_cast, spelt) =
        (Namer::qualifying(&cx.catalog), BTreeSet::new(), BTreeSet::new());
    let mut pinner = Pinner { namer, choices, writes_cast, has_cast, spelt };
    let (mut node, mut outcome) = (with_walk_stack(node.encoded_len(), || node.clone()), Ok(()));
    with_walk_stack(node.encoded_len(), || {
        visit_nodes(&mut node, &mut |node| {
            if outcome.is_ok() {
                outcome = pinner.visit(node);
            }
        });
    });
    outcome?;
    refuse(pinner.spelt.len() < choices.spellings.len(), "storing a local time in this place")?;
    Ok(node)
}

/// Writes out the columns of `ROW(name.*)`, which takes in none that is added later. `None` if the
/// expression has no such star.
pub(in crate::ddl) fn expand_stars(expression: &NodeEnum, choices: &Choices) -> Option<Node> {
    if choices.stars.is_empty() {
        return None;
    }
    let mut has_star = false;
    let mut expand = |item: Node| {
        let Some(NodeEnum::ColumnRef(star)) = &item.node else { return vec![item] };
        let Some(columns) = choices.stars.get(&star.location) else { return vec![item] };
        has_star = true;
        let reference = |column: &String| {
            let mut reference = star.clone();
            reference.fields.splice(star.fields.len() - 1.., [name(column)]);
            Node { node: Some(NodeEnum::ColumnRef(reference)) }
        };
        columns.iter().map(reference).collect()
    };
    let expanded = with_walk_stack(expression.encoded_len(), || {
        let mut expanded = expression.clone();
        visit_nodes(&mut expanded, &mut |node| {
            if let NodeEnum::RowExpr(row) = node {
                row.args = row.args.drain(..).flat_map(&mut expand).collect();
            }
        });
        expanded
    });
    has_star.then_some(Node { node: Some(expanded) })
}

struct Pinner<'a> {
    namer: Namer,
    choices: &'a Choices,
    /// Whether an argument's conversion to this type is written as a cast.
    writes_cast: fn(&Type) -> bool,
    /// The literals that stand directly under a cast.
    has_cast: BTreeSet<Location>,
    /// The literals that have been given their spellings.
    spelt: BTreeSet<Location>,
}

impl Pinner<'_> {
    fn visit(&mut self, node: &mut NodeEnum) -> Result<()> {
        match node {
            NodeEnum::FuncCall(call) => {
                if let Some(chosen) = self.choices.calls.get(&call.location) {
                    self.pin_call(call, chosen)?;
                }
            }
            // A subquery's star gives a name in a statement, and none in stored SQL.
            NodeEnum::ResTarget(output) => {
                if let Some(name) = self.choices.names_by_star.get(&output.location) {
                    output.name.clone_from(name);
                }
            }
            NodeEnum::TypeCast(cast) => {
                if let Some(NodeEnum::AConst(constant)) = &required(&cast.arg)?.node {
                    self.has_cast.insert(constant.location);
                }
            }
            NodeEnum::AConst(constant) => {
                let location = constant.location;
                let Some(a_const::Val::Sval(string)) = &mut constant.val else { return Ok(()) };
                if let Some(spelling) =
                    self.choices.spellings.get(&location).and_then(|it| it.first())
                {
                    string.sval = spelling.clone();
                    self.spelt.insert(location);
                }
                // The cast is how a later rename finds it, and how tools tell a sequence's default.
                if self.choices.class_literals.contains(&location) && self.has_cast.insert(location)
                {
                    self.cast(node, &Type::RegClass)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn pin_call(&self, call: &mut FuncCall, chosen: &RoutineCall) -> Result<()> {
        let catalog = &self.namer.catalog;
        let function = *required(&catalog.function(chosen.function))?;
        call.funcname = vec![name(catalog.schema_name(function.schema)), name(&function.name)];
        for (argument, ty) in call.args.iter_mut().zip(&chosen.conversions) {
            let value = match &mut argument.node {
                Some(NodeEnum::NamedArgExpr(named)) => {
                    named.arg.as_mut().and_then(|value| value.node.as_mut())
                }
                value => value.as_mut(),
            };
            if let (Some(value), Some(ty)) =
                (value, ty.as_ref().filter(|ty| (self.writes_cast)(ty)))
            {
                // Under `DISTINCT` a sort key must still be one of the arguments.
                for key in call.agg_order.iter_mut().filter(|_| call.agg_distinct) {
                    if let Some(NodeEnum::SortBy(key)) = &mut key.node
                        && let Some(key) = key.node.as_mut().and_then(|it| it.node.as_mut())
                        && text_of(key)? == text_of(value)?
                    {
                        self.cast(key, ty)?;
                    }
                }
                self.cast(value, ty)?;
            }
        }
        Ok(())
    }

    fn cast(&self, value: &mut NodeEnum, ty: &Type) -> Result<()> {
        let model = parse_expression(&format!("NULL::{}", type_for_cast(&self.namer, ty)))?;
        let Some(NodeEnum::TypeCast(model)) = model.node else {
            return Err(SqlError::internal("a cast was parsed as something else"));
        };
        let inner = std::mem::replace(value, NodeEnum::AStar(Default::default()));
        let arg = Some(Box::new(Node { node: Some(inner) }));
        *value = NodeEnum::TypeCast(Box::new(TypeCast { arg, ..*model }));
        Ok(())
    }
}

fn text_of(expression: &NodeEnum) -> Result<String> {
    deparse_expression(&Node { node: Some(expression.clone()) })
}

/// Plain `character` would be read back as `character(1)`.
pub(in crate::ddl) fn type_for_cast(namer: &Namer, ty: &Type) -> String {
    match ty {
        Type::BpChar => "bpchar".to_owned(),
        Type::Array(element) if **element == Type::BpChar => "bpchar[]".to_owned(),
        ty => namer.ty(ty, NO_TYPMOD),
    }
}

pub(in crate::ddl) fn name(text: &str) -> Node {
    Node { node: Some(NodeEnum::String(protobuf::String { sval: text.to_owned() })) }
}

/// Gives an alias to each relation that only its schema tells from something else, since a view's
/// column references do not keep schemas.
pub(in crate::ddl) fn alias_namesakes(query: &mut NodeEnum, choices: &Choices) -> Result<()> {
    /// Leaves room for the number in a name's 63 bytes.
    const STEM_BYTES: usize = 50;
    if choices.namesakes.is_empty() {
        return Ok(());
    }
    let (text, mut aliases, mut number) = (deparse(query)?, BTreeMap::new(), 0);
    with_walk_stack(query.encoded_len(), || {
        visit_nodes(query, &mut |node| {
            let NodeEnum::RangeVar(relation) = node else { return };
            if choices.namesakes.contains(&relation.location) {
                number = (number + 1..).find(|it| !text.contains(&format!("_{it}"))).unwrap_or(0);
                let stem = &relation.relname[..relation.relname.floor_char_boundary(STEM_BYTES)];
                let aliasname = format!("{stem}_{number}");
                aliases.insert(relation.location, aliasname.clone());
                relation.alias = Some(Alias { aliasname, colnames: Vec::new() });
            }
        });
        visit_nodes(query, &mut |node| {
            let NodeEnum::ColumnRef(reference) = node else { return };
            let mention = choices.qualifiers.get(&reference.location);
            if let Some(alias) = mention.and_then(|mention| aliases.get(mention)) {
                reference.fields.splice(..reference.fields.len() - 1, [name(alias)]);
            }
        });
    });
    Ok(())
}

/// `again` comes from binding the text that is to be stored, as its later readers will.
pub(in crate::ddl) fn confirm_same(
    written: &Choices,
    again: Result<Option<Box<Choices>>>,
) -> Result<()> {
    let why = match again {
        Ok(Some(again)) if again.meanings == written.meanings => return Ok(()),
        Ok(Some(again)) if again.widens_null_if() => {
            return Err(SqlError::unsupported(
                "storing a NULLIF of two kinds of date or timestamp",
            )
            .with_hint("Cast one operand to the other's type."));
        }
        Ok(_) => "Once stored, one of its names would mean something else.".to_owned(),
        Err(error) if crate::session::is_refusal(&error) => return Err(error),
        Err(error) => format!("Once stored, it would fail: {}.", error.message),
    };
    Err(SqlError::unsupported("storing this SQL")
        .with_detail(why)
        .with_hint("Give its tables aliases, and its functions and types their schemas."))
}
