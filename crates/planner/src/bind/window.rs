//! Binding window functions.

use std::sync::Arc;

use ledgerline_value::key::Order;
use ledgerline_value::{
    Category, Coercion, Result, Signature, SqlError, Type, bail, error, resolve_function,
};
use pg_query::protobuf::{Node, WindowDef};
use prost::Message;

use super::limits::check_width;
use super::select::{Staged, Targets};
use super::shared_keys::{read_key, varies};
use super::{Binder, ExprContext, each};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::{Exclude, Frame, FrameBound, FrameUnit, Logical, WindowCall, WindowFunction};

/// The parser's `frame_options`. Each flag for a frame's end is twice the one for its start.
mod option {
    pub(crate) const NOT_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub(crate) const START_CURRENT_ROW: i32 = 0x200;
    pub(crate) const START_PRECEDING: i32 = 0x800;
    pub(crate) const START_FOLLOWING: i32 = 0x2000;
    pub(crate) const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub(crate) const EXCLUDE_GROUP: i32 = 0x10000;
    pub(crate) const EXCLUDE_TIES: i32 = 0x20000;
}

const DEFINITION: ExprContext =
    ExprContext { aggregates: true, ..ExprContext::plain("window definitions") };

impl Binder<'_> {
    /// Resolves a function that exists only over windows, and returns it with its arguments and its
    /// type. Returns `None` for any other name.
    pub(super) fn window_function(
        &mut self,
        name: &str,
        args: &[Expr],
    ) -> Result<Option<(WindowFunction, Vec<Expr>, Type)>> {
        use Type::{AnyCompatible, AnyElement, Float8, Int4, Int8};
        use WindowFunction::*;
        let shifted = || Signature {
            defaults: 2,
            ..Signature::new([AnyCompatible, Int4, AnyCompatible], AnyCompatible)
        };
        let (function, signature) = match name {
            "row_number" => (RowNumber, Signature::new([], Int8)),
            "rank" => (Rank, Signature::new([], Int8)),
            "dense_rank" => (DenseRank, Signature::new([], Int8)),
            "percent_rank" => (PercentRank, Signature::new([], Float8)),
            "cume_dist" => (CumeDist, Signature::new([], Float8)),
            "ntile" => (Ntile, Signature::new([Int4], Int4)),
            "lag" => (Lag, shifted()),
            "lead" => (Lead, shifted()),
            "first_value" => (FirstValue, Signature::new([AnyElement], AnyElement)),
            "last_value" => (LastValue, Signature::new([AnyElement], AnyElement)),
            "nth_value" => (NthValue, Signature::new([AnyElement, Int4], AnyElement)),
            _ => return Ok(None),
        };
        let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
        let chosen = resolve_function(name, [((), &signature)], &types)?;
        Ok(Some((function, self.coerce_all(args.to_vec(), &chosen.args)?, chosen.returns)))
    }

    pub(super) fn over(
        &mut self,
        function: WindowFunction,
        mut args: Vec<Expr>,
        ty: Type,
        window: &WindowDef,
    ) -> Result<Expr> {
        // Check that a window function is allowed here, and with these arguments.
        let place = self.level().place;
        if !place.windows {
            self.found.needs_plan = true;
            bail!(WINDOWING_ERROR, "window functions are not allowed in {}", place.name);
        }
        if args.iter().any(|arg| arg.find(&|expr| matches!(expr.kind, Kind::Window(_))).is_some()) {
            bail!(WINDOWING_ERROR, "window function calls cannot be nested");
        }
        if args.iter().any(|arg| arg.find(&Expr::returns_set).is_some()) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "window function calls cannot contain set-returning function calls"
            );
        }
        // Find the window's definition, and append its partition and sort keys to the arguments.
        let window = match window.name.as_str() {
            "" => self.inherit(window)?,
            name => self.named_window(name)?,
        };
        check_width("target lists", window.partition_clause.len() + window.order_clause.len())?;
        let arguments = args.len();
        for key in &window.partition_clause {
            let key = self.expr_in(DEFINITION, key)?;
            args.push(self.comparable(key, "equality")?);
        }
        let partition = args.len() - arguments;
        let mut order = Vec::new();
        let mut keys = Vec::new();
        for key in each!(window.order_clause, SortBy) {
            let value = self.in_place(DEFINITION, |binder| binder.operand(&key.node))?;
            args.push(self.comparable(value, "ordering")?);
            order.push(self.order_by(key, &args[args.len() - 1])?);
            keys.push((args[args.len() - 1].ty.clone(), order[order.len() - 1]));
        }
        // The frame comes last, because a `RANGE` offset depends on the sort key's type.
        let frame = self.frame(&window, &keys)?;
        let call = WindowCall { function, arguments, partition, order, frame };
        Ok(Expr::new(Kind::Window(Arc::new(call)), args, ty))
    }

    fn named_window(&mut self, name: &str) -> Result<WindowDef> {
        let found = self.level().windows.iter().find(|window| window.name == name).cloned();
        let window =
            found.ok_or_else(|| error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"))?;
        // A copy of a parse tree takes about as much as an expression node for every four of its
        // encoded bytes.
        self.count_nodes(window.encoded_len() / 4)?;
        Ok(window)
    }

    /// Returns a definition, with the clauses of the window that it builds on.
    pub(super) fn inherit(&mut self, window: &WindowDef) -> Result<WindowDef> {
        let mut whole = window.clone();
        let name = &window.refname;
        if name.is_empty() {
            return Ok(whole);
        }
        let base = self.named_window(name)?;
        if !window.partition_clause.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override PARTITION BY clause of window \"{name}\"");
        }
        if !window.order_clause.is_empty() && !base.order_clause.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override ORDER BY clause of window \"{name}\"");
        }
        if base.frame_options & option::NOT_DEFAULT != 0 {
            bail!(WINDOWING_ERROR, "cannot copy window \"{name}\" because it has a frame clause");
        }
        whole.partition_clause = base.partition_clause;
        whole.order_clause.extend(base.order_clause);
        Ok(whole)
    }

    fn frame(&mut self, window: &WindowDef, keys: &[(Type, Order)]) -> Result<Frame> {
        let has = |flag: i32| window.frame_options & flag != 0;
        let unit = match (has(option::ROWS), has(option::GROUPS)) {
            (true, _) => FrameUnit::Rows,
            (_, true) if keys.is_empty() => {
                bail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause")
            }
            (_, true) => FrameUnit::Groups,
            _ => FrameUnit::Range,
        };
        let mut bound = |shift: i32, offset: &Option<Box<Node>>| match offset {
            Some(offset) if has((option::START_PRECEDING | option::START_FOLLOWING) << shift) => {
                self.frame_offset(offset, has(option::START_PRECEDING << shift), unit, keys)
            }
            _ if has(option::START_CURRENT_ROW << shift) => Ok(FrameBound::Current),
            _ => Ok(FrameBound::Unbounded),
        };
        let start = bound(0, &window.start_offset)?;
        let end = bound(1, &window.end_offset)?;
        let exclusions = [
            (option::EXCLUDE_CURRENT_ROW, Exclude::CurrentRow),
            (option::EXCLUDE_GROUP, Exclude::Group),
            (option::EXCLUDE_TIES, Exclude::Ties),
        ];
        let exclude = exclusions.into_iter().find(|(flag, _)| has(*flag));
        Ok(Frame {
            unit,
            start,
            end,
            exclude: exclude.map_or(Exclude::Nothing, |(_, exclude)| exclude),
        })
    }

    fn frame_offset(
        &mut self,
        node: &Node,
        preceding: bool,
        unit: FrameUnit,
        keys: &[(Type, Order)],
    ) -> Result<FrameBound> {
        // The offset must be the same for every row.
        let distance = self.expr_in(ExprContext::plain("window frames"), node)?;
        if distance.columns().iter().any(|id| self.is_local(id)) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "argument of a window frame must not contain variables"
            );
        }
        if distance.waits || !distance.columns().is_empty() {
            return Err(SqlError::unsupported("a frame offset that depends on another query"));
        }
        // Outside `RANGE`, the offset is a plain count.
        if unit != FrameUnit::Range {
            let distance = self.argument_of("ROWS", distance, &Type::Int8)?;
            return Ok(FrameBound::Offset { preceding, distance, edge: None });
        }
        // A `RANGE` offset is a distance along the one sort key, whose type decides the offset's.
        let [(ty, order)] = keys else {
            bail!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            );
        };
        let refused =
            || SqlError::unsupported(format!("RANGE with this offset for column type {ty}"));
        let ty = ty.base();
        let (key_type, distance_type) = match ty.category() {
            Category::Numeric if ty.is_integer() => (Type::Int8, Type::Int8),
            Category::Numeric if *ty == Type::Numeric => (Type::Numeric, Type::Numeric),
            Category::Numeric if matches!(ty, Type::Float4 | Type::Float8) => {
                (Type::Float8, Type::Float8)
            }
            Category::DateTime if *ty == Type::Date => (Type::Timestamp, Type::Interval),
            Category::DateTime | Category::Timespan if *ty != Type::Time => {
                (ty.clone(), Type::Interval)
            }
            _ => return Err(refused()),
        };
        let distance =
            self.try_coerce(distance, &distance_type, Coercion::Implicit)?.ok_or_else(refused)?;
        let key = self.coerce(
            Expr::new(Kind::Slot(0), Vec::new(), ty.clone()),
            &key_type,
            Coercion::Implicit,
        )?;
        // The frame's edge is the key plus or minus the distance, by direction and sort order.
        let operands = vec![key.clone(), Expr::new(Kind::Slot(1), Vec::new(), distance_type)];
        let edge =
            self.operator(if preceding == order.descending { "+" } else { "-" }, operands)?;
        Ok(FrameBound::Offset { preceding, distance, edge: Some(Box::new((edge, key))) })
    }

    /// Applies [`Binder::shared_key`] to the keys of the targets' windows.
    pub(super) fn share_window_keys(&self, targets: &mut Targets) -> Result<()> {
        let is_volatile_window = |it: &Expr| matches!(it.kind, Kind::Window(_)) && varies(it);
        for at in 0..targets.exprs.len() {
            if targets.exprs[at].find(&is_volatile_window).is_none() {
                continue;
            }
            targets.exprs[at] = targets.exprs[at].clone().rewrite::<SqlError>(&mut |node| {
                let Kind::Window(call) = &node.kind else { return Ok(None) };
                let mut args = node.args.clone();
                for key in &mut args[call.arguments..] {
                    *key = self.shared_key(targets, key.clone())?;
                }
                Ok(Some(node.with_kind(node.kind.clone(), args)))
            })?;
        }
        Ok(())
    }

    /// As in PostgreSQL, volatile keys that are written alike have one value in all windows.
    fn stage_key(
        &mut self,
        staged: &mut Staged,
        volatile: &mut Vec<(ColId, Expr)>,
        key: &Expr,
    ) -> ColId {
        if let Some((id, _)) = volatile.iter().find(|(_, other)| other.is_written_like(key)) {
            return *id;
        }
        let id = self.stage(staged, key);
        if varies(key) {
            volatile.push((id, key.clone()));
        }
        id
    }

    /// Moves the window calls out of `exprs`, into one operator for each distinct window.
    pub(super) fn extract_windows(
        &mut self,
        mut query: Logical,
        exprs: &mut [Expr],
    ) -> Result<Logical> {
        let mut calls: Vec<(ColId, Expr)> = Vec::new();
        self.extract(exprs, &mut calls, |expr| matches!(expr.kind, Kind::Window(_)))?;
        let mut staged = Staged::default();
        let mut windows = Vec::<(_, Vec<_>)>::new();
        let mut volatile = Vec::new();
        for (id, mut expr) in calls {
            let Kind::Window(call) = expr.kind.clone() else { continue };
            let keys = expr.args.split_off(call.arguments);
            let keys = keys.iter().map(|key| self.stage_key(&mut staged, &mut volatile, key));
            let keys = keys.collect::<Vec<_>>();
            let (partition, sorted) = keys.split_at(call.partition);
            let window = (
                partition.to_vec(),
                sorted.iter().copied().zip(call.order.iter().copied()).collect::<Vec<_>>(),
            );
            match windows.iter_mut().find(|(other, _)| *other == window) {
                Some((_, calls)) => calls.push((id, expr)),
                None => windows.push((window, vec![(id, expr)])),
            }
        }
        for key in &volatile {
            let calls = windows.iter_mut().flat_map(|(_, calls)| calls).map(|(_, call)| call);
            for expr in exprs.iter_mut().chain(calls) {
                read_key(expr, key);
            }
        }
        // An output that is a key is computed with it, before any later call could change its value.
        for (id, key) in staged.0.iter().filter(|(_, key)| key.waits && !varies(key)) {
            for expr in exprs.iter_mut().filter(|expr| **expr == *key && expr.ty == key.ty) {
                *expr = expr.stored_in(*id);
            }
        }
        query = query.compute(staged.0);
        for ((partition, order), mut calls) in windows {
            query = self.stage_writing_inputs(query, &mut calls, false);
            self.count_from_item()?;
            query = Logical::Window { input: Box::new(query), partition, order, calls };
        }
        Ok(query)
    }
}
