//! What can be read off a parse tree alone: where a node is, and what its column is called.

use std::collections::BTreeMap;

use pg_query::NodeEnum;
use pg_query::protobuf::{AExprKind, MinMaxOp, Node, SqlValueFunctionOp, SubLinkType};

use super::{each, strings};

/// Returns a byte offset into the statement, or -1.
pub(super) fn location(node: &Node) -> i32 {
    node.node.as_ref().map_or(-1, location_of)
}

pub(super) fn location_of(node: &NodeEnum) -> i32 {
    macro_rules! located {
        ($($kind:ident),*) => {
            match node {
                $(NodeEnum::$kind(node) => node.location,)*
                _ => -1,
            }
        };
    }
    located!(
        ColumnRef,
        AConst,
        ParamRef,
        AExpr,
        BoolExpr,
        NullTest,
        BooleanTest,
        TypeCast,
        FuncCall,
        CaseExpr,
        CoalesceExpr,
        MinMaxExpr,
        SubLink,
        RowExpr,
        AArrayExpr,
        SqlvalueFunction,
        CollateClause,
        GroupingFunc,
        SetToDefault
    )
}

/// Names a construct that is being refused.
pub(super) fn kind(node: &NodeEnum) -> &'static str {
    use NodeEnum::*;
    match node {
        XmlExpr(_) | XmlSerialize(_) | RangeTableFunc(_) => "XML",
        MergeSupportFunc(_) => "MERGE_ACTION",
        JsonTable(_)
        | JsonFuncExpr(_)
        | JsonIsPredicate(_)
        | JsonParseExpr(_)
        | JsonScalarExpr(_)
        | JsonSerializeExpr(_)
        | JsonObjectConstructor(_)
        | JsonArrayConstructor(_)
        | JsonArrayQueryConstructor(_)
        | JsonObjectAgg(_)
        | JsonArrayAgg(_) => "SQL/JSON syntax",
        _ => "this kind of statement or expression here",
    }
}

/// The name of each bound scalar subquery, which its text lacks if it has a star, by the subquery's location.
pub(super) type SubqueryNames = BTreeMap<i32, String>;

pub fn output_name(node: &Node) -> &str {
    static UNBOUND: SubqueryNames = SubqueryNames::new();
    bound_name(node, &UNBOUND)
}

pub(super) fn bound_name<'a>(node: &'a Node, bound: &'a SubqueryNames) -> &'a str {
    name_of(node, bound).map_or("?column?", |(name, _)| name)
}

/// Derives a column name from an expression. Also returns whether the name is a strong one, which a
/// cast around it does not replace.
fn name_of<'a>(node: &'a Node, bound: &'a SubqueryNames) -> Option<(&'a str, bool)> {
    use NodeEnum::*;
    let strong = |name| Some((name, true));
    let within = |node| Option::as_deref(node).and_then(|it| name_of(it, bound));
    match node.node.as_ref()? {
        ColumnRef(reference) => strong(strings(&reference.fields).pop()?),
        AIndirection(path) => {
            strings(&path.indirection).pop().map_or_else(|| within(&path.arg), strong)
        }
        FuncCall(call) => strong(strings(&call.funcname).pop()?),
        AExpr(operation) if operation.kind() == AExprKind::AexprNullif => strong("nullif"),
        TypeCast(cast) => (within(&cast.arg).filter(|(_, strong)| *strong))
            .or_else(|| Some((strings(&cast.type_name.as_ref()?.names).pop()?, false))),
        CollateClause(clause) => within(&clause.arg),
        CaseExpr(case) => {
            within(&case.defresult).filter(|(_, strong)| *strong).or(Some(("case", false)))
        }
        GroupingFunc(_) => strong("grouping"),
        AArrayExpr(_) => strong("array"),
        RowExpr(_) => strong("row"),
        CoalesceExpr(_) => strong("coalesce"),
        MinMaxExpr(call) => {
            strong(if call.op() == MinMaxOp::IsGreatest { "greatest" } else { "least" })
        }
        SubLink(link) => match link.sub_link_type() {
            SubLinkType::ExistsSublink => strong("exists"),
            SubLinkType::ArraySublink => strong("array"),
            SubLinkType::ExprSublink => {
                if let Some(name) = bound.get(&link.location) {
                    return strong(name);
                }
                // A scalar subquery is named for the first output of its leftmost `SELECT`.
                let Some(SelectStmt(select)) = &link.subselect.as_ref()?.node else { return None };
                let select =
                    std::iter::successors(Some(select), |select| select.larg.as_ref()).last()?;
                match each!(select.target_list, ResTarget).next() {
                    None => strong("column1"),
                    Some(target) if target.name.is_empty() => {
                        strong(output_name(target.val.as_ref()?))
                    }
                    Some(target) => strong(&target.name),
                }
            }
            _ => None,
        },
        SqlvalueFunction(function) => {
            use SqlValueFunctionOp::*;
            strong(match function.op() {
                SvfopCurrentDate => "current_date",
                SvfopCurrentTimestamp | SvfopCurrentTimestampN => "current_timestamp",
                SvfopLocaltime | SvfopLocaltimeN => "localtime",
                SvfopLocaltimestamp | SvfopLocaltimestampN => "localtimestamp",
                SvfopCurrentRole => "current_role",
                SvfopCurrentUser => "current_user",
                SvfopUser => "user",
                SvfopSessionUser => "session_user",
                SvfopCurrentCatalog => "current_catalog",
                SvfopCurrentSchema => "current_schema",
                _ => "current_time",
            })
        }
        _ => None,
    }
}
