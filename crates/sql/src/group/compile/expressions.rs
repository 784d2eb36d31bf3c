//! The expressions that a group can evaluate.

use ledgerline_planner::expr::{Expr, Kind};
use ledgerline_planner::logical::SubqueryTest;
use ledgerline_planner::plan;
use ledgerline_value::{Result, Value, Volatility};

use super::{Compiler, Rights, address_of, obstacle, require};

/// These bound the stack and the time of one evaluation, which no cancel ends.
const MAX_DEPTH: usize = 32;
const MAX_NODES: usize = 512;
const MAX_PADDED_LENGTH: i64 = 1024;

/// The functions and operators that take time in proportion to their arguments, and know no more of the
/// session than [`super::Compiled::env`] has. Their results are about as large as those arguments.
const BUILTINS: &str = "+ - * / % & | # << >> = <> < <= > >= || -> ->> #> #>> @> <@ && ? ?| ?& \
    abs sign ceil ceiling floor round trunc div mod scale \
    length char_length character_length octet_length lower upper btrim ltrim rtrim left right substr \
    starts_with split_part concat md5 sha256 encode decode num_nulls num_nonnulls \
    now transaction_timestamp statement_timestamp clock_timestamp date_trunc date_part extract timezone \
    make_date make_interval to_timestamp to_char gen_random_uuid \
    array_length array_lower array_upper cardinality array_append \
    to_json to_jsonb row_to_json json_build_object jsonb_build_object json_build_array jsonb_build_array \
    jsonb_typeof jsonb_array_length jsonb_strip_nulls";
/// These may be used with a constant pattern.
const PATTERN_TESTS: [&str; 8] = ["~", "!~", "~*", "!~*", "~~", "!~~", "~~*", "!~~*"];

impl Compiler {
    /// Checks the expressions of a statement that has no table of its own, such as `RETURN f(x)`. One
    /// call there may write, if nothing else reads or writes beside it.
    pub(super) fn values(&mut self, exprs: &[&Expr], rights: Rights) -> Result<()> {
        let users: usize = exprs.iter().map(|expr| count_table_users(expr)).sum();
        let rights = if users > 1 { rights.without_writes() } else { rights };
        exprs.iter().try_for_each(|expr| self.expr(expr, rights))
    }

    /// Checks an expression that the ordinary code evaluates for the machine, and which so must not wait.
    pub(super) fn plain_expr(&mut self, expr: &Expr) -> Result<()> {
        require(!expr.waits, "a subquery or a user's function in a key, a filter or a constraint")?;
        self.expr(expr, Rights::NONE)
    }

    /// It names each kind, so a new one does not compile until it is judged here.
    pub(super) fn expr(&mut self, expr: &Expr, rights: Rights) -> Result<()> {
        use Kind::*;
        require(expr.depth() <= MAX_DEPTH && expr.size() <= MAX_NODES, "so large an expression")?;
        require(!expr.returns_set(), "a function that returns a set")?;
        self.needs.reads_time |= expr.volatility() != Volatility::Immutable;
        match &expr.kind {
            Const(_)
            | Param(_)
            | Slot(_)
            | Outer(_)
            | Operand
            | Not
            | Is(_)
            | AllFieldsNull(_)
            | Compare(_)
            | CompareRows(..)
            | Among(_)
            | Int(..)
            | Cast(_)
            | Fit { explicit: _ }
            | Greatest
            | Least
            | Array
            | Row(_)
            | Field(_)
            | Element
            | Partition(_)
            | And
            | Or
            | Coalesce => {}
            Let | Case | Trial | Guarded => {
                require(!expr.waits, "a subquery or a user's function in a CASE")?
            }
            Domain(rules) => {
                require(!expr.waits, "a subquery or a user's function in a domain")?;
                rules.try_each_condition(&mut |condition| self.plain_expr(condition))?
            }
            Distinct(function) | Quantified { operator: function, all: _ } | Call(function) => {
                let reads_clock = function.name == "clock_timestamp";
                require(!reads_clock || !self.is_ahead_of_writes, "clock_timestamp in this place")?;
                self.needs.reads_clock |= reads_clock;
                if !is_allowed(function.name, &expr.args) {
                    return Err(obstacle(format_args!("the built-in {}", function.name)));
                }
            }
            System(function) => match (function.name, &expr.args[..]) {
                ("nextval", [Expr { kind: Const(name), .. }]) if !name.is_null() => {
                    self.sequence(crate::system_object::function::oid(name), rights)?
                }
                ("current_user", []) => {
                    self.callees.user = self.cx.catalog.role_name(self.cx.session.role()).into()
                }
                (name, _) => return Err(obstacle(format_args!("the built-in {name}"))),
            },
            Routine(function) => {
                let rights = if expr.is_fenced { rights } else { rights.without_writes() };
                let body = self.routine(function, None, rights)?;
                self.callees.routines.push((address_of(expr), body));
            }
            Subplan(subplan) => {
                let plan::Subplan {
                    node,
                    test,
                    volatile,
                    params: _,
                    id: _,
                    first_id: _,
                    is_repeatable: _,
                } = &**subplan;
                let is_simple = matches!(test, SubqueryTest::Exists | SubqueryTest::Scalar);
                // The machine runs it each time that it is reached, and not once for the statement.
                require(is_simple && expr.args.is_empty() && !volatile, "this kind of subquery")?;
                require(rights.reads, "a subquery in this place")?;
                self.node(node, rights.only_reads())?
            }
            Column(_) | Slice(_) | SetElement | SetSlice(..) | SetJsonPath | Subquery(_)
            | Aggregate(_) | Window(_) | Grouping => {
                return Err(obstacle("this kind of expression"));
            }
        }
        // A call's arguments come before it, so they see none of its writes.
        let rights = if matches!(expr.kind, Routine(_)) { rights.without_writes() } else { rights };
        expr.args.iter().try_for_each(|arg| self.expr(arg, rights))
    }

    fn sequence(&mut self, oid: ledgerline_catalog::Oid, rights: Rights) -> Result<()> {
        require(rights.draws, "nextval in this place")?;
        self.callees.sequences.push((oid, crate::sequence::for_drawing(&self.cx, oid)?));
        self.needs.modifies = true;
        Ok(())
    }
}

/// Whether an expression gives the same wherever and however often it is run, given its call's settings and times. This
/// judges the domains of a routine's variables, whose tests are compiled only as the routine runs.
pub(crate) fn is_repeatable(expr: &Expr) -> bool {
    let has_volatile_test = |part: &Expr| {
        let Kind::Domain(rules) = &part.kind else { return false };
        rules.try_each_condition(&mut |it| is_repeatable(it).then_some(()).ok_or(())).is_err()
    };
    !expr.is_volatile() && expr.find(&has_volatile_test).is_none()
}

fn is_allowed(name: &str, args: &[Expr]) -> bool {
    let second = args.get(1).map(|arg| &arg.kind);
    match name {
        "lpad" | "rpad" => matches!(second, Some(Kind::Const(Value::Int(..=MAX_PADDED_LENGTH)))),
        _ if PATTERN_TESTS.contains(&name) => matches!(second, Some(Kind::Const(_))),
        _ => BUILTINS.split(' ').any(|known| known == name),
    }
}

/// Counts the calls and subqueries that may use tables, apart from those in the arguments of another.
fn count_table_users(expr: &Expr) -> usize {
    if !expr.waits || expr.depth() > MAX_DEPTH {
        return 0;
    }
    match expr.kind {
        Kind::Routine(_) | Kind::Subplan(_) => 1,
        _ => expr.args.iter().map(count_table_users).sum(),
    }
}

/// Adds the parameters that an expression reads to `found`.
pub(super) fn add_params(expr: &Expr, found: &mut Vec<usize>) {
    if let Kind::Param(slot) = expr.kind
        && !found.contains(&slot)
    {
        found.push(slot);
    }
    expr.args.iter().for_each(|arg| add_params(arg, found));
}
