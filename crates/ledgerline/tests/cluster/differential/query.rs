//! Random queries over a few small tables.
//!
//! Each has just one right answer: no expression can fail, so the order of evaluation does not
//! matter, and whatever depends on the order of rows is given a total one.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::literal::pick;

pub const COLUMNS: [(&str, Kind); 7] = [
    ("id", Kind::Int),
    ("a", Kind::Int),
    ("b", Kind::Int),
    ("n", Kind::Decimal),
    ("s", Kind::Text),
    ("f", Kind::Bool),
    ("d", Kind::Date),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Int,
    /// Always with two places, since either of `1.0` and `1.00` may stand for their group.
    Decimal,
    Text,
    Bool,
    Date,
}

/// The columns that an expression may name.
type Scope = [(String, Kind)];

pub struct Queries {
    pub rng: SmallRng,
    pub aliases: u32,
    /// While this is set, constants are collected here with their types, and written as `$n`.
    pub parameters: Option<Vec<(&'static str, String)>>,
}

pub fn columns_of(alias: &str) -> Vec<(String, Kind)> {
    COLUMNS.iter().map(|(name, kind)| (format!("{alias}.{name}"), *kind)).collect()
}

fn outputs_of(alias: &str, kinds: &[Kind]) -> Vec<(String, Kind)> {
    kinds.iter().enumerate().map(|(index, kind)| (format!("{alias}.c{index}"), *kind)).collect()
}

impl Queries {
    pub fn new(rng: SmallRng) -> Queries {
        Queries { rng, aliases: 0, parameters: None }
    }

    pub(super) fn pick<'a>(&mut self, alternatives: &'a str) -> &'a str {
        pick(&mut self.rng, alternatives)
    }

    pub(super) fn chance(&mut self, one_in: u32) -> bool {
        self.rng.random_ratio(1, one_in)
    }

    pub(super) fn table(&mut self) -> &'static str {
        self.pick("t0|t1|t2")
    }

    pub(super) fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("r{}", self.aliases)
    }

    pub(super) fn kind(&mut self) -> Kind {
        COLUMNS.choose(&mut self.rng).expect("there are columns").1
    }

    pub(super) fn kinds(&mut self) -> Vec<Kind> {
        (0..self.rng.random_range(1..4)).map(|_| self.kind()).collect()
    }

    pub(super) fn constant(&mut self, kind: Kind) -> String {
        let literal = self.literal(kind);
        let Some(parameters) = &mut self.parameters else { return literal };
        parameters.push((["int", "numeric", "text", "boolean", "date"][kind as usize], literal));
        format!("${}", parameters.len())
    }

    fn literal(&mut self, kind: Kind) -> String {
        let null = self.chance(7);
        match kind {
            Kind::Int if null => "NULL::int".into(),
            Kind::Int => format!("({})", self.rng.random_range(-2..9)),
            Kind::Decimal => self
                .pick(if null { "NULL::numeric" } else { "0.00|1.00|1.50|(-2.25)|3.00|99.99" })
                .into(),
            Kind::Text => self
                .pick(if null { "NULL::text" } else { "''|'a'|'ab'|'abc'|'b'|'B'|'é'|'a '" })
                .into(),
            Kind::Bool => self.pick(if null { "NULL::boolean" } else { "true|false" }).into(),
            Kind::Date if null => "NULL::date".into(),
            Kind::Date => format!("date '2024-0{}-01'", self.rng.random_range(1..6)),
        }
    }

    pub(super) fn column(&mut self, kind: Kind, scope: &Scope) -> String {
        let fitting: Vec<_> = scope.iter().filter(|column| column.1 == kind).collect();
        fitting
            .choose(&mut self.rng)
            .map(|column| column.0.clone())
            .unwrap_or_else(|| self.constant(kind))
    }

    /// Expands a template. `{i}`, `{n}`, `{s}`, `{f}` and `{d}` are expressions of those kinds; `{x}`
    /// is one of kind `x`, `{c}` a column of it, `{k}` a constant, and `{q}` a query that gives it.
    pub(super) fn expand(&mut self, templates: &str, x: Kind, scope: &Scope, depth: u32) -> String {
        let template =
            *templates.split(';').collect::<Vec<_>>().choose(&mut self.rng).expect("a template");
        let mut pieces = template.trim().split('{');
        let mut sql = pieces.next().unwrap_or("").to_string();
        for piece in pieces {
            let (hole, rest) = piece.split_once('}').expect("a closed hole");
            sql += &match hole {
                "i" => self.expression(Kind::Int, scope, depth),
                "n" => self.expression(Kind::Decimal, scope, depth),
                "s" => self.expression(Kind::Text, scope, depth),
                "f" => self.expression(Kind::Bool, scope, depth),
                "d" => self.expression(Kind::Date, scope, depth),
                "x" => self.expression(x, scope, depth),
                "c" => self.column(x, scope),
                "k" => self.constant(x),
                "q" => self.query(&[x], scope, 0),
                words => self.pick(words).into(),
            };
            sql += rest;
        }
        sql
    }

    pub(super) fn expression(&mut self, kind: Kind, scope: &Scope, depth: u32) -> String {
        if depth == 0 || self.chance(4) {
            return if self.chance(5) { self.constant(kind) } else { self.column(kind, scope) };
        }
        let templates = match kind {
            _ if depth > 1 && self.chance(8) => "({q} ORDER BY 1 {ASC|DESC} LIMIT 1)",
            _ if self.chance(5) => {
                "coalesce({x}, {x}); nullif({x}, {k}); {greatest|least}({x}, {x}); CASE WHEN {f} THEN {x} ELSE {x} END;
                 CASE {i} WHEN 1 THEN {x} WHEN {i} THEN {x} END"
            }
            Kind::Bool => return self.condition(scope, depth),
            Kind::Int => "({i} {+|-} {i}); ({i} * {i} % 7); ({i} {/|%} nullif({i}, 0)); abs({i}); length({s}); {f}::int",
            Kind::Decimal => "({n} {+|-} {n}); ({n} + {i}); round({n} / 3, 2); (- {n})",
            Kind::Text => "({s} || {s}); {upper|lower}({s}); substr({s}, 2); {i}::text",
            Kind::Date => "({d} + 31); date_trunc('quarter', {d})::date",
        };
        self.expand(templates, kind, scope, depth - 1)
    }

    pub(super) fn condition(&mut self, scope: &Scope, depth: u32) -> String {
        let templates = match self.rng.random_range(0..10) {
            0..3 if depth > 0 => {
                let (left, right) = (self.condition(scope, depth - 1), self.condition(scope, depth - 1));
                return format!("({left} {} {right})", self.pick("AND|AND|OR|AND NOT"));
            }
            3 | 4 if depth > 1 => "({EXISTS|NOT EXISTS} ({q})); ({x} {IN|NOT IN|< ANY|>= ALL} ({q}))",
            // The forms that an index can serve.
            ..8 => {
                "({c} {=|=|<|<=|>|>=|<>} {k}); ({k} {=|<|>=} {c}); ({c} {=|=|<} {c}); ({c} IS {NULL|NOT NULL});
                 ({c} {BETWEEN|NOT BETWEEN} {k} AND {k}); ({c} {IN|NOT IN} ({k}, {k}, {k})); ({c} = ANY (ARRAY[{k}, {k}]))"
            }
            _ => {
                "({x} {=|<>|<|>=|IS DISTINCT FROM|IS NOT DISTINCT FROM} {x}); ({s} {LIKE|NOT LIKE|ILIKE} {'a%'|'_b%'|'%c'|'b'});
                 ({f} IS {TRUE|NOT TRUE|FALSE|UNKNOWN}); (({x}, {i}) {=|<|>=|<>} ({x}, {i})); ({i} {=|<} {n}); (lower({s}) = 'b')"
            }
        };
        let kind = self.kind();
        self.expand(templates, kind, scope, depth.saturating_sub(1))
    }

    /// One item of a FROM list. `outer` is what a subquery in it may refer to.
    pub(super) fn source(&mut self, outer: &Scope, depth: u32) -> (String, Vec<(String, Kind)>) {
        let alias = self.alias();
        let (sql, kinds) = match self.rng.random_range(0..12) {
            0..4 if depth > 0 => {
                let kinds = self.kinds();
                let query = self.query(&kinds, outer, depth - 1);
                let tail =
                    if self.chance(4) { self.order_and_limit(&kinds) } else { String::new() };
                (format!("({query} {tail}) {alias}"), kinds)
            }
            4 => (
                self.expand(
                    "generate_series(1, {0|3|5}); unnest(ARRAY[{k}, {k}])",
                    Kind::Int,
                    &[],
                    0,
                ) + &format!(" {alias} (c0)"),
                vec![Kind::Int],
            ),
            5 => {
                let kind = self.kind();
                (
                    self.expand("(VALUES (1, {k}), (2, {k}), (2, {k}))", kind, &[], 0)
                        + &format!(" {alias} (c0, c1)"),
                    vec![Kind::Int, kind],
                )
            }
            _ => {
                return (
                    format!("{} {alias}", self.pick("t0|t0|t1|t1|t2|t2|v")),
                    columns_of(&alias),
                );
            }
        };
        (sql, outputs_of(&alias, &kinds))
    }

    pub(super) fn joined(&mut self, outer: &Scope, depth: u32) -> (String, Vec<(String, Kind)>) {
        let (mut sql, mut scope) = self.source(outer, depth);
        for _ in 0..self.rng.random_range(0..=depth.min(1) + 1) {
            let join = self.pick("JOIN|JOIN|LEFT JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN");
            let lateral = matches!(join, "JOIN" | "LEFT JOIN") && self.chance(4);
            let visible = [outer, if lateral { &scope } else { &[] }].concat();
            let (right, columns) = self.source(&visible, depth);
            let (key, kind) = columns.choose(&mut self.rng).expect("a column").clone();
            let matched = scope.iter().any(|column| column.1 == kind);
            let mut condition = format!("{} = {key}", self.column(kind, &scope));
            scope.extend(columns);
            if self.chance(3) {
                condition += &format!(
                    " {} {}",
                    if join == "FULL JOIN" { "AND" } else { self.pick("AND|AND|OR") },
                    self.condition(&scope, 1)
                );
            }
            // PostgreSQL can do a full join only on equality between the two sides.
            let join = if join == "FULL JOIN"
                && !(matched
                    && right.starts_with('t')
                    && sql.starts_with('t')
                    && !sql.contains("JOIN"))
            {
                "JOIN"
            } else {
                join
            };
            let keyword = if lateral && right.starts_with('(') { "LATERAL " } else { "" };
            sql += &format!(" {join} {keyword}{right} ON {condition}");
        }
        (sql, scope)
    }

    /// A query with columns `c0`, `c1`, … of these kinds, to which ORDER BY can be added.
    pub(super) fn query(&mut self, kinds: &[Kind], outer: &Scope, depth: u32) -> String {
        match self.rng.random_range(0..14) {
            0 | 1 if depth > 0 => {
                let (left, right) =
                    (self.query(kinds, outer, depth - 1), self.query(kinds, outer, depth - 1));
                format!(
                    "({left}) {} {} ({right})",
                    self.pick("UNION|INTERSECT|EXCEPT"),
                    self.pick("|ALL")
                )
            }
            2 if depth > 0 => self.with(kinds, outer, depth - 1),
            3 | 4 if depth > 0 => self.windowed(kinds, outer),
            8 if depth > 0 => self.special(kinds, outer, depth - 1),
            5..8 => self.grouped(kinds, outer, depth),
            _ => {
                let (from, own) = self.joined(outer, depth);
                let scope = [&own[..], &own, outer].concat();
                let list = self.list(kinds, |this, kind| {
                    this.expression(kind, &scope, depth.min(1) + 1 - u32::from(depth == 0))
                });
                format!(
                    "SELECT {} {list} FROM {from} {}",
                    self.pick("|||DISTINCT"),
                    self.filter(&scope, depth)
                )
            }
        }
    }

    /// Forms that name their columns in ways of their own.
    fn special(&mut self, kinds: &[Kind], outer: &Scope, depth: u32) -> String {
        let (a, b) = (self.alias(), self.alias());
        let (left, right) = (self.pick("t0|t1|t2|v"), self.table());
        let mut own = [columns_of(&a), columns_of(&b)].concat();
        let from = match self.rng.random_range(0..5) {
            0 => format!("{left} {a}, {right} {b}"),
            1 => {
                let (name, kind) = COLUMNS.choose(&mut self.rng).expect("a column");
                own.extend([(name.to_string(), *kind), (name.to_string(), *kind)]);
                format!(
                    "{left} {a} {} JOIN {right} {b} USING ({name})",
                    self.pick("|LEFT|RIGHT|FULL")
                )
            }
            2 => {
                let (filter, query) = (
                    self.filter(&own[..COLUMNS.len()], 0),
                    self.query(&[Kind::Int, Kind::Text], &[], depth),
                );
                own.splice(COLUMNS.len().., outputs_of(&b, &[Kind::Int, Kind::Text]));
                format!(
                    "(SELECT * FROM {left} {a} {filter}) {a} FULL JOIN ({query}) {b} ON {a}.a = {b}.c0"
                )
            }
            // An index can give the order of these two.
            choice => {
                own.truncate(COLUMNS.len());
                let (kind, filter) = (self.kind(), self.filter(&[&own, outer].concat(), 0));
                let key = self.column(kind, &own);
                let order = format!(
                    "ORDER BY {key} {}, id {}",
                    self.pick("||DESC|NULLS FIRST|DESC NULLS LAST"),
                    self.pick("|DESC")
                );
                match choice {
                    3 => format!(
                        "(SELECT DISTINCT ON ({key}) * FROM {left} {a} {filter} {order}) {a}"
                    ),
                    _ => format!("(SELECT * FROM {left} {a} {filter} {order} LIMIT 4) {a}"),
                }
            }
        };
        let list = self.list(kinds, |this, kind| this.expression(kind, &own, 1));
        format!("SELECT {list} FROM {from} {}", self.filter(&own, 0))
    }

    pub(super) fn list(
        &mut self,
        kinds: &[Kind],
        mut item: impl FnMut(&mut Queries, Kind) -> String,
    ) -> String {
        let items = kinds
            .iter()
            .enumerate()
            .map(|(index, kind)| format!("{} AS c{index}", item(self, *kind)));
        items.collect::<Vec<_>>().join(", ")
    }

    pub(super) fn filter(&mut self, scope: &Scope, depth: u32) -> String {
        if self.chance(4) {
            String::new()
        } else {
            format!("WHERE {}", self.condition(scope, depth.min(1) + 1))
        }
    }

    pub(super) fn order_and_limit(&mut self, kinds: &[Kind]) -> String {
        let keys = (1..=kinds.len())
            .map(|column| format!("{column} {}", self.pick("||DESC|NULLS FIRST|DESC NULLS LAST")));
        format!(
            "ORDER BY {} {}",
            keys.collect::<Vec<_>>().join(", "),
            self.pick("|LIMIT 3|LIMIT 5 OFFSET 2|LIMIT 0|OFFSET 4")
        )
    }

    /// The arguments name `own` columns, or the aggregate would belong to an outer query.
    pub(super) fn aggregate(&mut self, kind: Kind, own: &Scope) -> String {
        let has = |kind| own.iter().any(|column| column.1 == kind);
        let templates = match kind {
            _ if !has(kind) => return self.constant(kind),
            Kind::Int => {
                "count(*); count({|DISTINCT} {c}); (sum({|DISTINCT} {x}) % 100)::int; {min|max}({x}); count(*) FILTER (WHERE {f})"
            }
            Kind::Decimal => "{sum|min|max}({x}); round(avg({x}), 2); sum({c}) FILTER (WHERE {f})",
            Kind::Text if self.chance(2) => {
                let column = self.column(kind, own);
                return format!(
                    "left(string_agg({column}, ',' ORDER BY {column} {}), 12)",
                    self.pick("ASC|DESC")
                );
            }
            Kind::Bool => "{bool_and|bool_or}({x})",
            Kind::Text | Kind::Date => "{min|max}({x})",
        };
        self.expand(templates, kind, own, 1)
    }

    pub(super) fn grouped(&mut self, kinds: &[Kind], outer: &Scope, depth: u32) -> String {
        let (from, own) = self.joined(outer, depth);
        let count = self.rng.random_range(0..3);
        let keys: Vec<_> = own.choose_multiple(&mut self.rng, count).cloned().collect();
        let list = self.list(kinds, |this, kind| {
            if this.chance(3) {
                this.expression(kind, &keys, 1)
            } else {
                this.aggregate(kind, &own)
            }
        });
        let filter = self.filter(&[&own, outer].concat(), depth);
        let names: Vec<_> = keys.iter().map(|key| key.0.as_str()).collect();
        let group = if keys.is_empty() {
            String::new()
        } else {
            format!("GROUP BY {} ({})", self.pick("||||ROLLUP|CUBE"), names.join(", "))
        };
        format!("SELECT {list} FROM {from} {filter} {group} {}", self.pick("||HAVING count(*) > 1"))
    }

    pub(super) fn windowed(&mut self, kinds: &[Kind], outer: &Scope) -> String {
        let (alias, table) = (self.alias(), self.table());
        let own = columns_of(&alias);
        let list = self.list(kinds, |this, kind| {
            let key = this.kind();
            let partition = this.expand("; PARTITION BY {c}", key, &own, 0);
            let order = this.expand("ORDER BY {c} {|DESC|NULLS FIRST}", Kind::Int, &own, 0);
            let total = match kind {
                Kind::Int => "count({c}); {min|max}({c}); count(*)",
                Kind::Decimal => "{sum|max}({c})",
                Kind::Bool => "bool_or({c})",
                Kind::Text | Kind::Date => "{min|max}({c})",
            };
            let by_peers = "|RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING|RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING|GROUPS 1 PRECEDING";
            let by_rows = "|ROWS 2 PRECEDING|ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING|ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING";
            let (functions, tie_break, frames) = match this.rng.random_range(0..5) {
                0 if kind == Kind::Int => ("rank(); dense_rank()", false, ""),
                1 if kind == Kind::Int => ("row_number(); ntile(3)", true, ""),
                2 => ("{lag|lead}({c}{|, 2}); {first_value|last_value}({c}); nth_value({c}, 2)", true, by_rows),
                3 => (total, true, by_rows),
                _ => (total, false, by_peers),
            };
            let tie_break = if tie_break { format!(", {alias}.id") } else { String::new() };
            format!("{} OVER ({partition} {order}{tie_break} {})", this.expand(functions, kind, &own, 0), this.pick(frames))
        });
        format!("SELECT {list} FROM {table} {alias} {}", self.filter(&[&own, outer].concat(), 0))
    }

    pub(super) fn with(&mut self, kinds: &[Kind], outer: &Scope, depth: u32) -> String {
        let (name, other) = (self.alias(), self.alias());
        let inner = [&[Kind::Int], kinds].concat();
        let mut body = self.query(&inner, outer, depth);
        let recursive = self.chance(3);
        if recursive {
            let rest: String = (1..inner.len()).map(|index| format!(", c{index}")).collect();
            body = format!(
                "SELECT c0::bigint{rest} FROM ({body} ORDER BY c0{rest} LIMIT 4) start \
                 UNION {} SELECT c0 + 3{rest} FROM {name} WHERE c0 BETWEEN 0 AND 9",
                self.pick("|ALL")
            );
        }
        let scope = [outputs_of(&name, &inner), outputs_of(&other, &inner)].concat();
        let list = self.list(kinds, |this, kind| this.expression(kind, &scope, 1));
        format!(
            "WITH {} {name} AS {} ({body}) SELECT {list} FROM {name} \
             LEFT JOIN (SELECT DISTINCT * FROM {name}) {other} ON {name}.c0 = {other}.c0 + 1",
            if recursive { "RECURSIVE" } else { "" },
            self.pick("||MATERIALIZED|NOT MATERIALIZED"),
        )
    }
}
