//! A parse tree as SQL text that parses to the same tree.
//!
//! The text is stored, and a dump gives it to the superuser to run. So the parser's library, which
//! writes it, is not trusted: what it wrote is parsed again, and refused unless the trees agree.

use ledgerline_catalog::mentions::{tokens_of, with_walk_stack};
use ledgerline_catalog::parse::{parse, visit_nodes};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    CoercionForm, LimitOption, Node, ResTarget, SelectStmt, SetOperation, a_const,
};
use serde_json::Value as Json;

use crate::ddl::syntax::strings;

pub(in crate::ddl) fn deparse(statement: &NodeEnum) -> Result<String> {
    let refusal = |why: String| SqlError::unsupported("storing this SQL").with_detail(why);
    with_walk_stack(statement.encoded_len(), || {
        let mut statement = statement.clone();
        visit_nodes(&mut statement, &mut use_synonyms);
        let mut quoted = statement.clone();
        visit_nodes(&mut quoted, &mut quote_names);
        let sql = quoted.deparse(Default::default()).map_err(|cause| refusal(cause.to_string()))?;
        // This bounds the descriptions below.
        tokens_of(&sql)?;
        match parse(&sql).as_deref() {
            Ok([again]) if is_same(&describe(&again.node)?, &describe(&statement)?) => Ok(sql),
            Err(error) if crate::session::is_refusal(error) => Err(error.clone()),
            _ => Err(refusal("It cannot be written back with the same meaning.".into())),
        }
    })
}

pub(in crate::ddl) fn deparse_expression(node: &Node) -> Result<String> {
    let target = ResTarget { val: Some(Box::new(node.clone())), ..Default::default() };
    let select = SelectStmt {
        target_list: vec![Node { node: Some(NodeEnum::ResTarget(Box::new(target))) }],
        op: SetOperation::SetopNone.into(),
        limit_option: LimitOption::Default.into(),
        ..Default::default()
    };
    Ok(deparse(&NodeEnum::SelectStmt(Box::new(select)))?.split_off("SELECT ".len()))
}

/// The library writes these in ways that parse to other trees, so they are given forms that mean the same
/// and that it keeps.
fn use_synonyms(node: &mut NodeEnum) {
    match node {
        NodeEnum::TypeCast(cast) => {
            // With its schema it would be written as `char`, which is `char(1)`.
            if let Some(ty) = &mut cast.type_name
                && ty.typmods.is_empty()
                && strings(&ty.names) == ["pg_catalog", "bpchar"]
            {
                ty.names.remove(0);
            }
            let ty = cast.type_name.as_ref().map(|ty| strings(&ty.names));
            if ty.is_some_and(|ty| ty == ["pg_catalog", "bool"])
                && let Some(NodeEnum::AConst(constant)) =
                    cast.arg.as_mut().and_then(|it| it.node.as_mut())
                && let Some(a_const::Val::Sval(string)) = &mut constant.val
                && matches!(&*string.sval, "t" | "f")
            {
                string.sval = (string.sval == "t").to_string();
            }
        }
        NodeEnum::FuncCall(call)
            if call.args.len() == 4 && strings(&call.funcname) == ["pg_catalog", "overlay"] =>
        {
            call.funcformat = CoercionForm::CoerceSqlSyntax.into();
        }
        _ => {}
    }
}

/// The library writes these names as they are, and quotes all others.
fn quote_names(node: &mut NodeEnum) {
    let name = match node {
        NodeEnum::NamedArgExpr(argument) => Some(&mut argument.name),
        NodeEnum::WindowDef(window) => Some(&mut window.name),
        NodeEnum::FuncCall(call) => call.over.as_mut().map(|window| &mut window.name),
        NodeEnum::JoinExpr(join) => join.join_using_alias.as_mut().map(|it| &mut it.aliasname),
        _ => None,
    };
    if let Some(name) = name.filter(|name| !name.is_empty()) {
        *name = quote_ident(name);
    }
}

fn describe(node: &NodeEnum) -> Result<Json> {
    serde_json::to_value(node).map_err(|cause| SqlError::internal(cause.to_string()))
}

/// Whether two trees differ only in where their parts were written.
fn is_same(left: &Json, right: &Json) -> bool {
    let is_place =
        |field: &str| ["location", "list_start", "list_end"].iter().any(|it| field.ends_with(it));
    match (left, right) {
        (Json::Array(left), Json::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(a, b)| is_same(a, b))
        }
        (Json::Object(left), Json::Object(right)) => {
            let agrees = |(field, a): (&String, &Json)| {
                is_place(field) || right.get(field).is_some_and(|b| is_same(a, b))
            };
            left.len() == right.len() && left.iter().all(agrees)
        }
        _ => left == right,
    }
}
