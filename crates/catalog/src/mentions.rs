//! Finds where stored SQL names something, and rewrites those names.
//!
//! The parse tree says what each name is and where it starts; the scanner says where it ends.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{ObjectNames, Result, SqlError, Type, bail};
use pg_query::protobuf::{ColumnRef, FuncCall, Node, RangeVar, ScanToken, WithClause, a_const};
use pg_query::{NodeEnum, NodeRef};

use crate::parse::{Mode, for_each_child, parse_with};
use crate::{Namer, Oid, StoredSql};

/// Each level of the walk keeps this much stack free, and adds a segment when it would not.
const STACK_HEADROOM_BYTES: usize = 128 << 10;
const STACK_SEGMENT_BYTES: usize = 2 << 20;
/// Stored SQL is parsed again whenever it is bound or shown, and a tree takes kilobytes for a token.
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
    },
    /// A string that stands for a `regclass`, as in `nextval('s')`.
    ClassLiteral,
    Function,
    Type,
    /// A column is named. A column in `USING` counts too, and so does a star for `NATURAL`; those
    /// have an empty span.
    Column,
}

impl Mention {
    pub fn name(&self) -> &str {
        self.parts.last().map_or("", String::as_str)
    }

    /// Returns the part before the name, or nothing.
    pub fn qualifier(&self) -> &str {
        self.parts.iter().nth_back(1).map_or("", String::as_str)
    }
}

/// Returns every name in one query or expression, in the order of the text.
pub fn find(sql: &str, mode: Mode) -> Result<Vec<Mention>> {
    let tokens = pg_query::scan_tokens(sql)
        .map_err(|cause| SqlError::internal(format!("stored SQL: {cause}")))?;
    if tokens.len() > MAX_STORED_TOKENS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a definition can have at most {MAX_STORED_TOKENS} tokens");
    }
    let mut walk =
        Walk { sql, tokens, ctes: Vec::new(), list_items: BTreeSet::new(), found: Vec::new() };
    for statement in parse_with(sql, mode)? {
        walk.visit(statement.node.to_ref());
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
    let schema = mention.qualifier();
    let name = mention.name();
    Ok(match mention.kind {
        Kind::Relation { .. } => {
            let oid = from.catalog.resolve_relation(&from.path, schema, name)?.oid;
            to.class(oid).map(|name| (oid, name))
        }
        Kind::ClassLiteral if name.bytes().all(|byte| byte.is_ascii_digit()) => None,
        Kind::ClassLiteral => {
            let oid = from.oid_of(&Type::RegClass, name)?;
            to.class(oid).map(|name| (oid, quote_literal(&name)))
        }
        Kind::Function => {
            let candidates = from.catalog.find_functions(&from.path, schema, name)?;
            let used = candidates.iter().find(|function| uses.contains(&function.oid));
            let function = used.and_then(|function| to.catalog.function(function.oid));
            function.map(|function| (function.oid, to.function(function)))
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

    /// Returns an expression as a client should see it: qualified only where its search path needs
    /// that.
    pub fn shown(&self, namer: &Namer) -> String {
        let stored = Namer::qualifying(&namer.catalog);
        self.translated(Mode::Expression, &stored, namer).unwrap_or_else(|_| self.sql.clone())
    }
}

struct Walk<'a> {
    sql: &'a str,
    tokens: Vec<ScanToken>,
    /// The `WITH` queries in scope, which hide relations of the same name.
    ctes: Vec<String>,
    /// The locations of the column references that [`Walk::note_list_items`] has met.
    list_items: BTreeSet<i32>,
    found: Vec<Mention>,
}

impl Walk<'_> {
    fn visit(&mut self, node: NodeRef<'_>) {
        stacker::maybe_grow(STACK_HEADROOM_BYTES, STACK_SEGMENT_BYTES, || match node {
            // The statement that has this clause visits it first, to bring its names into scope.
            NodeRef::WithClause(_) => {}
            // `FOR UPDATE OF` names aliases, though it spells them as relations.
            NodeRef::LockingClause(_) => {}
            // `INTO` names a table that does not exist yet.
            NodeRef::IntoClause(_) => {}
            _ => {
                let outer_ctes = self.ctes.len();
                if let Some(with) = with_clause(node) {
                    self.enter_with(with);
                }
                self.note_names(node);
                for_each_child(node, &mut |child| self.visit(child));
                self.ctes.truncate(outer_ctes);
            }
        });
    }

    /// Notes what this node itself names, apart from its children.
    fn note_names(&mut self, node: NodeRef<'_>) {
        match node {
            NodeRef::RangeVar(relation) => self.relation(relation),
            NodeRef::ColumnRef(column) => self.column(column),
            NodeRef::FuncCall(call) => self.call(call),
            NodeRef::TypeName(name) => self.add(Kind::Type, names(&name.names), name.location),
            NodeRef::TypeCast(cast) => {
                let name = cast.type_name.as_ref().and_then(|ty| names(&ty.names).pop());
                if name.as_deref() == Some("regclass") {
                    self.class_literal(cast.arg.as_deref());
                }
            }
            NodeRef::JoinExpr(join) if join.is_natural => self.implied_columns(vec!["*".into()]),
            NodeRef::JoinExpr(join) => self.implied_columns(names(&join.using_clause)),
            NodeRef::ResTarget(target) => self.note_list_items(target.val.as_deref()),
            NodeRef::RowExpr(row) => self.note_list_items(&row.args),
            NodeRef::SelectStmt(select) => {
                for row in &select.values_lists {
                    if let Some(NodeEnum::List(row)) = &row.node {
                        self.note_list_items(&row.items);
                    }
                }
            }
            _ => {}
        }
    }

    /// Walks a `WITH` clause. Each of its queries sees those before it, and under `RECURSIVE` it
    /// sees them all.
    fn enter_with(&mut self, with: &WithClause) {
        let ctes = with.ctes.iter().filter_map(|cte| match &cte.node {
            Some(NodeEnum::CommonTableExpr(cte)) => Some(cte),
            _ => None,
        });
        if with.recursive {
            self.ctes.extend(ctes.clone().map(|cte| cte.ctename.clone()));
        }
        for cte in ctes {
            self.visit(NodeRef::CommonTableExpr(cte));
            self.ctes.push(cte.ctename.clone());
        }
    }

    fn relation(&mut self, relation: &RangeVar) {
        let parts = [&relation.catalogname, &relation.schemaname, &relation.relname];
        let parts: Vec<_> = parts.into_iter().filter(|part| !part.is_empty()).cloned().collect();
        if matches!(&parts[..], [name] if self.ctes.contains(name)) {
            return;
        }
        let alias = relation.alias.as_ref().map(|alias| alias.aliasname.clone());
        let renames_columns = relation.alias.as_ref().is_some_and(|it| !it.colnames.is_empty());
        self.add(Kind::Relation { alias, renames_columns }, parts, relation.location);
        // Without inheritance `ONLY` means nothing, and it could not precede a subquery.
        if !relation.inh
            && let Some(mention) = self.found.last_mut()
            && self.sql[..mention.span.start].ends_with("ONLY ")
        {
            mention.span.start -= "ONLY ".len();
        }
    }

    /// Notes the items of a list in which a star stands for columns. Call it before they are
    /// visited.
    fn note_list_items<'n>(&mut self, items: impl IntoIterator<Item = &'n Node>) {
        for item in items {
            if let Some(NodeEnum::ColumnRef(column)) = &item.node {
                self.list_items.insert(column.location);
            }
        }
    }

    fn column(&mut self, column: &ColumnRef) {
        self.add(Kind::Column, names(&column.fields), column.location);
        let is_listed = self.list_items.contains(&column.location);
        if let Some(mention) = self.found.last_mut() {
            mention.is_whole_row = mention.name() == "*" && !is_listed;
        }
    }

    fn call(&mut self, call: &FuncCall) {
        let parts = names(&call.funcname);
        if matches!(parts.last().map(String::as_str), Some("nextval" | "currval" | "setval")) {
            self.class_literal(call.args.first());
        }
        self.add(Kind::Function, parts, call.location);
    }

    /// Notes a node that stands where a `regclass` is wanted, if it is a string.
    fn class_literal(&mut self, node: Option<&Node>) {
        if let Some(NodeEnum::AConst(constant)) = node.and_then(|node| node.node.as_ref())
            && let Some(a_const::Val::Sval(name)) = &constant.val
        {
            self.add(Kind::ClassLiteral, vec![name.sval.clone()], constant.location);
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

    fn add(&mut self, kind: Kind, parts: Vec<String>, location: i32) {
        if parts.is_empty() {
            return;
        }
        // A name has one token for each part, and a dot between each two.
        let first = self.tokens.binary_search_by_key(&location, |token| token.start);
        let tokens =
            first.ok().and_then(|first| self.tokens.get(first..first + 2 * parts.len() - 1));
        let span = match tokens {
            Some([first, .., last] | [first @ last]) => first.start as usize..last.end as usize,
            _ => 0..0,
        };
        self.found.push(Mention { kind, parts, span, is_whole_row: false });
    }
}

fn with_clause(node: NodeRef<'_>) -> Option<&WithClause> {
    match node {
        NodeRef::SelectStmt(statement) => statement.with_clause.as_ref(),
        NodeRef::InsertStmt(statement) => statement.with_clause.as_ref(),
        NodeRef::UpdateStmt(statement) => statement.with_clause.as_ref(),
        NodeRef::DeleteStmt(statement) => statement.with_clause.as_ref(),
        NodeRef::MergeStmt(statement) => statement.with_clause.as_ref(),
        _ => None,
    }
}

/// Returns the parts of a dotted name. The only part that is not a string is a star.
fn names(list: &[Node]) -> Vec<String> {
    let part = |item: &Node| match &item.node {
        Some(NodeEnum::String(part)) => part.sval.clone(),
        _ => "*".to_owned(),
    };
    list.iter().map(part).collect()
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
    fn names_are_found_in_every_clause() {
        let sql = "INSERT INTO t SELECT f(x ORDER BY g(y)) FILTER (WHERE h()) OVER (PARTITION BY i()) \
                   FROM u LIMIT j() ON CONFLICT (x) WHERE k() DO UPDATE SET x[l()] = 1 RETURNING m()";
        let found = find(sql, Mode::Statements).unwrap();
        let calls = found.iter().filter(|mention| mention.kind == Kind::Function);
        assert_eq!(calls.map(Mention::name).collect::<String>(), "fghijklm");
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
