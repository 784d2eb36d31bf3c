//! Writing an expression back as PostgreSQL does, with the casts that its types imply.
//!
//! Only the kinds of expression that binding leaves recognisable are written. For the others the
//! caller keeps the text as its author wrote it, or refuses.

use ledgerline_catalog::parse::parse_expression;
use ledgerline_catalog::{Namer, Relation};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Type, Value, wire};
use pg_query::protobuf::Token;

use super::Binder;
use crate::PlanEnv;
use crate::expr::{Expr, Kind};
use ledgerline_catalog::StoredSql;

/// Syntax that binding turns into plain calls, or drops.
#[rustfmt::skip]
const LOST: [Token; 21] = [
    Token::Collate, Token::CurrentCatalog, Token::CurrentDate, Token::CurrentRole,
    Token::CurrentSchema, Token::CurrentTimestamp, Token::CurrentUser, Token::EqualsGreater,
    Token::Extract, Token::Localtime, Token::Localtimestamp, Token::Nullif, Token::Overlaps,
    Token::Overlay, Token::Position, Token::SessionUser, Token::Substring, Token::Trim,
    Token::Unknown, Token::User, Token::Variadic,
];

/// Rewrites `sql`, an expression over `table`'s row, as PostgreSQL would show it. If `pretty` is
/// set, the result has only the parentheses that a reader needs.
pub fn deparse(env: PlanEnv<'_>, table: &Relation, sql: &str, pretty: bool) -> Option<String> {
    Deparser { env, namer: env.namer(), table, pretty }
        .bind_and_write(Binder::new(env, &[], None), sql)
}

/// The same for text that is stored and will be again, in which the search path must play no part.
pub fn deparse_stored(env: PlanEnv<'_>, table: &Relation, stored: &StoredSql) -> Option<String> {
    let deparser = Deparser { env, namer: Namer::qualifying(env.catalog), table, pretty: false };
    deparser.bind_and_write(Binder::new(env, &[], None).for_stored_sql(&stored.uses), &stored.sql)
}

struct Deparser<'a> {
    env: PlanEnv<'a>,
    namer: Namer,
    table: &'a Relation,
    pretty: bool,
}

fn operator(expr: &Expr) -> Option<&'static str> {
    match &expr.kind {
        Kind::Compare(comparison) => Some(comparison.symbol()),
        Kind::Int(_, function) | Kind::Call(function) => {
            Some(function.name).filter(|name| !name.starts_with(char::is_alphabetic))
        }
        _ => None,
    }
}

/// Returns the test under an `IS NOT …`, which unlike a written `NOT`'s has no location of its own.
fn denied_test(expr: &Expr) -> Option<&Expr> {
    let is_test = |it: &&Expr| matches!(it.kind, Kind::Is(_)) && it.location < 0;
    expr.args.first().filter(|_| matches!(expr.kind, Kind::Not)).filter(is_test)
}

fn is_logic(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::And | Kind::Or | Kind::Not) && denied_test(expr).is_none()
}

/// Whether it is written with an operator or a keyword between its parts.
fn is_open(expr: &Expr) -> bool {
    use Kind::*;
    operator(expr).is_some()
        || matches!(expr.kind, And | Or | Not | Is(_) | Distinct(_) | Quantified { .. })
}

/// Whether the pretty form leaves argument `at` of `parent` without parentheses.
fn is_clear(parent: &Expr, at: usize) -> bool {
    let strength = |expr: &Expr| match (operator(expr), expr.args.len()) {
        (Some("+" | "-"), 2) => Some(1),
        (Some("*" | "/" | "%"), 2) => Some(2),
        _ => None,
    };
    let child = &parent.args[at];
    match (&child.kind, strength(child).zip(strength(parent))) {
        _ if !is_open(child) => true,
        (_, Some((own, outer))) => own > outer || own == outer && at == 0,
        (Kind::Quantified { .. }, _) => false,
        (Kind::Or, _) => matches!(parent.kind, Kind::Or),
        _ if is_logic(child) => matches!(parent.kind, Kind::And | Kind::Or),
        _ => is_logic(parent),
    }
}

impl Deparser<'_> {
    fn bind_and_write(&self, binder: Binder<'_>, sql: &str) -> Option<String> {
        let tokens: Vec<_> = pg_query::scan_tokens(sql).ok()?.iter().map(|it| it.token()).collect();
        // By itself, `at` is a name.
        let is_zone = |pair: &[Token]| matches!(pair, [Token::At, Token::Time | Token::Local]);
        if tokens.iter().any(|token| LOST.contains(token)) || tokens.windows(2).any(is_zone) {
            return None;
        }
        let mut binder = Binder { keeps_casts: true, ..binder.storing() };
        let node = parse_expression(sql).ok()?;
        let bound = binder.lone_expr(&node, Some(self.table), "a definition").ok()?;
        // `tableoid` is bound as a number, which would be wrong once the table is restored.
        self.whole(&bound).filter(|_| binder.table_oids.is_empty())
    }

    fn whole(&self, expr: &Expr) -> Option<String> {
        let text = with_stack(|| self.bare(expr))?;
        Some(if is_open(expr) && !self.pretty { format!("({text})") } else { text })
    }

    fn operand(&self, parent: &Expr, at: usize) -> Option<String> {
        let text = self.whole(&parent.args[at])?;
        Some(if self.pretty && !is_clear(parent, at) { format!("({text})") } else { text })
    }

    fn infix(&self, expr: &Expr, word: &str) -> Option<String> {
        let operands = (0..expr.args.len()).map(|at| self.operand(expr, at));
        Some(match &operands.collect::<Option<Vec<_>>>()?[..] {
            [only] => format!("{word} {only}"),
            several => several.join(&format!(" {word} ")),
        })
    }

    fn list(&self, expr: &Expr) -> Option<String> {
        Some(expr.args.iter().map(|arg| self.whole(arg)).collect::<Option<Vec<_>>>()?.join(", "))
    }

    fn bare(&self, expr: &Expr) -> Option<String> {
        let call = |name: &str| Some(format!("{name}({})", self.list(expr)?));
        if let Some(symbol) = operator(expr) {
            return self.infix(expr, symbol);
        }
        match &expr.kind {
            Kind::Column(_) if self.table.oid == ledgerline_catalog::Domain::VALUE_ROW => {
                Some("VALUE".into())
            }
            Kind::Column(id) => Some(quote_ident(&self.table.columns.get(id.0)?.name)),
            Kind::Const(value) => Some(self.constant(value, &expr.ty, -1)),
            Kind::And => self.infix(expr, "AND"),
            Kind::Or => self.infix(expr, "OR"),
            Kind::Not => denied_test(expr)
                .map_or_else(|| self.infix(expr, "NOT"), |it| self.test(it, "IS NOT")),
            Kind::Is(_) => self.test(expr, "IS"),
            Kind::Distinct(_) => self.infix(expr, "IS DISTINCT FROM"),
            Kind::Quantified { operator, all } => {
                let left = self.operand(expr, 0)?;
                let right = self.operand(expr, 1)?;
                Some(format!(
                    "{left} {} {} ({right})",
                    operator.name,
                    if *all { "ALL" } else { "ANY" }
                ))
            }
            Kind::Domain(_) if expr.args[0].ty == expr.ty => self.bare(&expr.args[0]),
            Kind::Cast(_) | Kind::Fit { .. } | Kind::Domain(_) => self.cast(expr),
            Kind::Case => {
                let mut text = "\nCASE".to_owned();
                for part in expr.args.chunks(2) {
                    text += &match part {
                        [test, result] => {
                            format!("\n    WHEN {} THEN {}", self.whole(test)?, self.whole(result)?)
                        }
                        _ => format!("\n    ELSE {}", self.whole(&part[0])?),
                    };
                }
                Some(text + "\nEND")
            }
            Kind::Array if expr.args.is_empty() => {
                Some(format!("ARRAY[]::{}", self.ty(&expr.ty, -1)))
            }
            Kind::Array => Some(format!("ARRAY[{}]", self.list(expr)?)),
            Kind::Coalesce => call("COALESCE"),
            Kind::Greatest => call("GREATEST"),
            Kind::Least => call("LEAST"),
            Kind::Call(function) if matches!(function.name, "GREATEST" | "LEAST") => {
                call(function.name)
            }
            Kind::Call(function) if function.name == "bit" && expr.typmod >= 0 => self.cast(expr),
            // The binder has given it an argument that cannot be written.
            Kind::Call(function) if function.name.contains("_populate_record") => None,
            Kind::Int(_, function) | Kind::Call(function) => call(&quote_ident(function.name)),
            // One that takes any array has been given a further argument.
            Kind::System(function) if function.signature.params.len() == expr.args.len() => {
                call(&quote_ident(function.name))
            }
            Kind::Routine(function)
                if !function.variadic && function.inputs().all(|it| it.default.is_none()) =>
            {
                call(&self.namer.function(function))
            }
            _ => None,
        }
    }

    fn test(&self, test: &Expr, words: &str) -> Option<String> {
        let what = match test.kind {
            Kind::Is(Some(true)) => "TRUE",
            Kind::Is(Some(false)) => "FALSE",
            _ => "NULL",
        };
        Some(format!("{} {words} {what}", self.operand(test, 0)?))
    }

    /// Writes a cast. A conversion and the modifier that follows it are one cast.
    fn cast(&self, expr: &Expr) -> Option<String> {
        let converts =
            matches!((&expr.kind, &expr.args[0].kind), (Kind::Fit { .. }, Kind::Cast(_)));
        let source = if converts { &expr.args[0] } else { expr };
        let ty = self.ty(&expr.ty, expr.typmod);
        Some(match source.args[0].as_constant() {
            Some(value) if source.args[0].ty == expr.ty => {
                self.constant(value, &expr.ty, expr.typmod)
            }
            _ if self.pretty => format!("{}::{ty}", self.operand(source, 0)?),
            _ => format!("({})::{ty}", self.whole(&source.args[0])?),
        })
    }

    /// Writes a type's name, taking care that plain `character` would be read back as
    /// `character(1)`.
    fn ty(&self, ty: &Type, typmod: i32) -> String {
        match (ty.element().unwrap_or(ty), typmod) {
            (Type::BpChar, -1) => ty.to_string().replace("character", "bpchar"),
            _ => self.namer.ty(ty, typmod),
        }
    }

    fn constant(&self, value: &Value, ty: &Type, typmod: i32) -> String {
        let text = wire::to_text(self.env.eval, value);
        let is_unsigned = text.starts_with(|c: char| c.is_ascii_digit());
        let (literal, shows_its_type) = match (value, ty) {
            (Value::Null, _) => ("NULL".into(), false),
            (Value::Bool(truth), _) => (truth.to_string(), true),
            (_, Type::Int4) if is_unsigned => (text, true),
            (_, Type::Numeric) if is_unsigned && text.contains('.') => (text, typmod < 0),
            _ => (format!("'{}'", text.replace('\'', "''")), false),
        };
        if shows_its_type || *ty == Type::Unknown {
            literal
        } else {
            format!("{literal}::{}", self.ty(ty, typmod))
        }
    }
}
