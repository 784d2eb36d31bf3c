//! Finds where stored SQL names something, and rewrites those names.
//!
//! The parse tree says what each name is and where it starts; the scanner says where it ends.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{ObjectNames, Result, SqlError, Type, bail};
use pg_query::protobuf::ScanToken;
use serde_json::Value as Json;

use crate::parse::{Mode, parse_with};
use crate::{Namer, Oid, Relation, StoredSql};

/// Enough to walk the deepest tree that the parser lets through, in an unoptimised build.
const WALK_STACK: usize = 64 << 20;
/// The same for each byte of a tree's encoding, in which a level of nesting takes at least two.
const WALK_STACK_PER_BYTE: usize = 32 << 10;
/// The walk describes the whole tree first, which takes kilobytes for each token.
const MAX_STORED_TOKENS: usize = 250_000;

#[derive(Debug)]
pub struct Mention {
    pub kind: Kind,
    /// The parts of the dotted name, unquoted. A star is `*`.
    pub parts: Vec<String>,
    pub span: Range<usize>,
    /// Whether this is a `name.*` that stands for one value, as in a call's arguments, and not for
    /// a list of columns.
    pub is_whole_row: bool,
}

#[derive(Debug, PartialEq)]
pub enum Kind {
    Relation {
        alias: Option<String>,
        renames_columns: bool,
        /// Whether it follows `ONLY`, which is then part of the span.
        only: bool,
    },
    /// A string that stands for a `regclass`, as in `nextval('s')`.
    ClassLiteral,
    Function,
    Type,
    /// Also a column in `USING`, a star for `NATURAL`, and `alias.*` for a join that has an alias;
    /// those have an empty span.
    Column,
}

impl Mention {
    pub fn name(&self) -> &str {
        self.parts.last().map_or("", String::as_str)
    }

    /// Whether it is the star that a join's alias implies, which names no column.
    pub fn is_join_alias(&self) -> bool {
        self.kind == Kind::Column && self.span.is_empty() && self.parts.len() == 2
    }

    /// Returns the text that replaces a mention of `relation`. `ONLY` matters to no other kind than a
    /// partitioned table.
    pub fn naming(&self, relation: &Relation, name: String) -> String {
        let only = matches!(self.kind, Kind::Relation { only: true, .. });
        if only && relation.is_partitioned() { format!("ONLY {name}") } else { name }
    }

    /// Returns the part before the name, or nothing.
    pub fn qualifier(&self) -> &str {
        self.parts.iter().nth_back(1).map_or("", String::as_str)
    }
}

/// Runs a pass that has large frames, over a tree with this `encoded_len`. A small tree needs no new
/// stack, and mapping one would wait for every other thread that is changing the process's memory.
pub fn with_walk_stack<T>(encoded_len: usize, pass: impl FnOnce() -> T) -> T {
    let needed = (encoded_len + 8).saturating_mul(WALK_STACK_PER_BYTE);
    stacker::maybe_grow(needed.min(WALK_STACK), WALK_STACK, pass)
}

fn broken(cause: &dyn std::fmt::Display) -> SqlError {
    SqlError::internal(format!("stored SQL: {cause}"))
}

/// Fails if there are more than a definition may have.
pub fn tokens_of(sql: &str) -> Result<Vec<ScanToken>> {
    let tokens = pg_query::scan_tokens(sql).map_err(|cause| broken(&cause))?;
    if tokens.len() > MAX_STORED_TOKENS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a definition can have at most {MAX_STORED_TOKENS} tokens");
    }
    Ok(tokens)
}

/// Returns every name in one query or expression, in the order of the text.
pub fn find(sql: &str, mode: Mode) -> Result<Vec<Mention>> {
    let tokens = tokens_of(sql)?;
    let mut walk = Walk { sql, tokens, ..Walk::default() };
    for statement in parse_with(sql, mode)? {
        // The tree has some 250 kinds of node and no visitor, but it can describe itself.
        with_walk_stack(statement.node.encoded_len(), || {
            serde_json::to_value(&statement.node).map(|j| walk.visit(&j))
        })
        .map_err(|cause| broken(&cause))?;
    }
    walk.found.sort_by_key(|mention| mention.span.start);
    Ok(walk.found)
}

/// Replaces each mention for which `replace` gives text.
pub fn rewrite(
    sql: &str,
    mode: Mode,
    mut replace: impl FnMut(&Mention) -> Result<Option<String>>,
) -> Result<String> {
    let mut out = String::new();
    let mut copied = 0;
    for mention in find(sql, mode)? {
        if !mention.span.is_empty()
            && mention.span.start >= copied
            && let Some(text) = replace(&mention)?
        {
            out.push_str(&sql[copied..mention.span.start]);
            out.push_str(&text);
            copied = mention.span.end;
        }
    }
    Ok(out + &sql[copied..])
}

/// Returns the object that a mention means to `from`, with its name as `to` writes it. `None` for
/// columns and for built-in functions and types. A call means a user's function only if `uses` has
/// it.
pub fn translate(
    mention: &Mention,
    uses: &[Oid],
    from: &Namer,
    to: &Namer,
) -> Result<Option<(Oid, String)>> {
    let (schema, name) = (mention.qualifier(), mention.name());
    Ok(match mention.kind {
        Kind::Relation { .. } => {
            let relation = from.catalog.resolve_relation(&from.path, schema, name)?;
            to.class(relation.oid).map(|name| (relation.oid, mention.naming(relation, name)))
        }
        Kind::ClassLiteral if name.bytes().all(|byte| byte.is_ascii_digit()) => None,
        Kind::ClassLiteral => {
            let oid = from.oid_of(&Type::RegClass, name)?;
            to.class(oid).map(|name| (oid, quote_literal(&name)))
        }
        Kind::Function => {
            let candidates = from.catalog.find_functions(&from.path, schema, name)?;
            let used = candidates.iter().filter(|function| uses.contains(&function.oid));
            let mut names = used
                .filter_map(|function| to.catalog.function(function.oid))
                .map(|function| (function.oid, to.function(function)));
            let first = names.next();
            // Nothing here tells which of its overloads this call is of.
            if names.any(|(_, name)| first.as_ref().is_some_and(|(_, first)| *first != name)) {
                return Err(SqlError::unsupported(
                    "renaming or moving one of two overloads that a view or an expression calls",
                ));
            }
            first
        }
        Kind::Type => from
            .catalog
            .find_type(&from.path, schema, name)?
            .and_then(|ty| Some((from.catalog.type_definition(ty.oid())?.oid(), to.ty(&ty, -1)))),
        Kind::Column => None,
    })
}

impl StoredSql {
    /// Returns the text with the names that `to` gives to what they meant to `from`.
    pub fn translated(&self, mode: Mode, from: &Namer, to: &Namer) -> Result<String> {
        if self.uses.is_empty() {
            return Ok(self.sql.clone());
        }
        rewrite(&self.sql, mode, |mention| {
            Ok(translate(mention, &self.uses, from, to)?.map(|(_, name)| name))
        })
    }
}

#[derive(Default)]
struct Walk<'a> {
    sql: &'a str,
    tokens: Vec<ScanToken>,
    /// The `WITH` queries in scope, which hide relations of the same name.
    ctes: Vec<String>,
    /// The locations of the column references that [`Walk::note_list_item`] has met.
    list_items: BTreeSet<i64>,
    /// The locations of the relations in joins whose aliases rename their columns.
    renamed: BTreeSet<i64>,
    found: Vec<Mention>,
}

impl Walk<'_> {
    fn visit(&mut self, json: &Json) {
        let fields = match json {
            Json::Array(items) => return items.iter().for_each(|item| self.visit(item)),
            Json::Object(fields) => fields,
            _ => return,
        };
        let outer_ctes = self.ctes.len();
        self.enter_with(&json["with_clause"]);
        for (field, value) in fields {
            match field.as_str() {
                // `FOR UPDATE OF` names aliases, though it spells them as relations.
                "with_clause" | "locked_rels" => continue,
                "RangeVar" => self.relation(value),
                // The table of a write, which only a function's body has.
                "relation" if value["relname"].is_string() => self.relation(value),
                "JoinExpr" => self.join(value),
                "ColumnRef" => self.column(value),
                "ResTarget" => self.note_list_item(&value["val"]),
                "RowExpr" => items(&value["args"]).for_each(|item| self.note_list_item(item)),
                "values_lists" => items(value)
                    .flat_map(|row| items(&row["node"]["List"]["items"]))
                    .for_each(|item| self.note_list_item(item)),
                "type_name" => self.add(Kind::Type, names(&value["names"]), value),
                "FuncCall" => self.call(value),
                "TypeCast"
                    if names(&value["type_name"]["names"]).ends_with(&["regclass".into()])
                        && items(&value["type_name"]["array_bounds"]).next().is_none() =>
                {
                    self.class_literal(&value["arg"]);
                }
                "is_natural" if value == true => self.implied_columns(vec!["*".into()]),
                _ => {}
            }
            self.visit(value);
        }
        self.ctes.truncate(outer_ctes);
    }

    fn enter_with(&mut self, with: &Json) {
        let ctes = with["ctes"].as_array().into_iter().flatten();
        let ctes = ctes.map(|cte| &cte["node"]["CommonTableExpr"]);
        if with["recursive"] == true {
            self.ctes.extend(ctes.clone().map(|cte| text(&cte["ctename"])));
        }
        for cte in ctes {
            self.visit(cte);
            self.ctes.push(text(&cte["ctename"]));
        }
    }

    fn relation(&mut self, node: &Json) {
        let parts = ["catalogname", "schemaname", "relname"].map(|part| text(&node[part]));
        let parts: Vec<String> = parts.into_iter().filter(|part| !part.is_empty()).collect();
        if matches!(&parts[..], [name] if self.ctes.contains(name)) {
            return;
        }
        let alias = node["alias"]["aliasname"].as_str().map(str::to_owned);
        let renames_columns = !names(&node["alias"]["colnames"]).is_empty()
            || node["location"].as_i64().is_some_and(|at| self.renamed.contains(&at));
        let only = node["inh"] == false;
        self.add(Kind::Relation { alias, renames_columns, only }, parts, node);
        // `ONLY` is replaced with the name, since it could not precede a subquery.
        if only
            && let Some(mention) = self.found.last_mut()
            && self.sql[..mention.span.start].ends_with("ONLY ")
        {
            mention.span.start -= "ONLY ".len();
        }
    }

    fn join(&mut self, join: &Json) {
        self.implied_columns(names(&join["using_clause"]));
        // A join with an alias has the columns of both sides, as a subquery with a star has.
        let Some(alias) = join["alias"]["aliasname"].as_str() else { return };
        let parts = vec![alias.to_owned(), "*".to_owned()];
        self.found.push(Mention { kind: Kind::Column, parts, span: 0..0, is_whole_row: false });
        if names(&join["alias"]["colnames"]).is_empty() {
            return;
        }
        let mut joins = vec![join];
        while let Some(join) = joins.pop() {
            for side in [&join["larg"]["node"], &join["rarg"]["node"]] {
                self.renamed.extend(side["RangeVar"]["location"].as_i64());
                joins.extend(side.get("JoinExpr"));
            }
        }
    }

    /// Call for each item of a list in which a star stands for columns, before the item is visited.
    fn note_list_item(&mut self, item: &Json) {
        self.list_items.extend(item["node"]["ColumnRef"]["location"].as_i64());
    }

    fn column(&mut self, node: &Json) {
        self.add(Kind::Column, names(&node["fields"]), node);
        let is_listed = node["location"].as_i64().is_some_and(|at| self.list_items.contains(&at));
        if let Some(mention) = self.found.last_mut() {
            mention.is_whole_row = mention.name() == "*" && !is_listed;
        }
    }

    fn call(&mut self, node: &Json) {
        let parts = names(&node["funcname"]);
        if matches!(parts.last().map(String::as_str), Some("nextval" | "currval" | "setval")) {
            self.class_literal(&node["args"][0]);
        }
        self.add(Kind::Function, parts, node);
    }

    fn class_literal(&mut self, node: &Json) {
        let constant = &node["node"]["AConst"];
        if let Some(name) = constant["val"]["Sval"]["sval"].as_str() {
            self.add(Kind::ClassLiteral, vec![name.into()], constant);
        }
    }

    fn implied_columns(&mut self, columns: Vec<String>) {
        let mention = |name| Mention {
            kind: Kind::Column,
            parts: vec![name],
            span: 0..0,
            is_whole_row: false,
        };
        self.found.extend(columns.into_iter().map(mention));
    }

    fn add(&mut self, kind: Kind, parts: Vec<String>, node: &Json) {
        if parts.is_empty() {
            return;
        }
        let location = node["location"].as_i64().unwrap_or(-1);
        let first = self.tokens.binary_search_by_key(&location, |token| token.start.into());
        let tokens =
            first.ok().and_then(|first| self.tokens.get(first..first + 2 * parts.len() - 1));
        let span = match tokens {
            Some([first, .., last] | [first @ last]) => first.start as usize..last.end as usize,
            _ => 0..0,
        };
        self.found.push(Mention { kind, parts, span, is_whole_row: false });
    }
}

fn items(list: &Json) -> impl Iterator<Item = &Json> {
    list.as_array().into_iter().flatten()
}

fn text(json: &Json) -> String {
    json.as_str().unwrap_or_default().to_owned()
}

fn names(list: &Json) -> Vec<String> {
    let part = |item: &Json| item["node"]["String"]["sval"].as_str().unwrap_or("*").to_owned();
    list.as_array().into_iter().flatten().map(part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bracketed(sql: &str, wanted: fn(&Kind) -> bool) -> String {
        let bracket = |m: &Mention| Ok(wanted(&m.kind).then(|| format!("<{}>", m.parts.join("/"))));
        rewrite(sql, Mode::Statements, bracket).unwrap()
    }

    #[test]
    fn a_with_query_hides_a_table_only_where_it_is_in_scope() {
        let sql = "WITH a AS (SELECT * FROM a) SELECT * FROM a, s.a, ONLY \"B\" b FOR UPDATE OF b";
        assert_eq!(
            bracketed(sql, |kind| matches!(kind, Kind::Relation { .. })),
            "WITH a AS (SELECT * FROM <a>) SELECT * FROM a, <s/a>, <B> b FOR UPDATE OF b"
        );
    }

    #[test]
    fn sequences_named_in_strings_are_found() {
        assert_eq!(
            bracketed("SELECT nextval('a'), 'b'::regclass, 'c'", |kind| *kind
                == Kind::ClassLiteral),
            "SELECT nextval(<a>), <b>::regclass, 'c'"
        );
    }
}
