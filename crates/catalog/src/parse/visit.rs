//! A walk over the queries and expressions in a parse tree, which may change them.

use pg_query::NodeEnum;
use pg_query::protobuf::{
    InferClause, Node, OnConflictClause, ReturningClause, SelectStmt, WindowDef, WithClause,
};

type Visitor<'a> = &'a mut dyn FnMut(&mut NodeEnum);

/// Visits a node, and then its parts. It does not enter the kinds of node that the binder refuses.
pub fn visit_nodes(node: &mut NodeEnum, visitor: Visitor) {
    macro_rules! enter {
        ($($kind:ident: $($field:ident)*;)*) => {
            match node {
                NodeEnum::SelectStmt(select) => select.visit(visitor),
                NodeEnum::WindowDef(window) => window.visit(visitor),
                $(NodeEnum::$kind(it) => { $(it.$field.visit(visitor);)* })*
                _ => {}
            }
        };
    }
    visitor(node);
    enter! {
        InsertStmt: with_clause cols select_stmt on_conflict_clause returning_clause;
        UpdateStmt: with_clause target_list from_clause where_clause returning_clause;
        DeleteStmt: with_clause using_clause where_clause returning_clause;
        MergeStmt: with_clause source_relation join_condition merge_when_clauses;
        MergeWhenClause: condition target_list values;
        CommonTableExpr: ctequery;
        JoinExpr: larg rarg quals;
        RangeSubselect: subquery;
        RangeFunction: functions;
        ResTarget: indirection val;
        MultiAssignRef: source;
        IndexElem: expr;
        SortBy: node;
        GroupingSet: content;
        GroupingFunc: args;
        List: items;
        AExpr: lexpr rexpr;
        BoolExpr: args;
        FuncCall: args agg_order agg_filter over;
        NamedArgExpr: arg;
        TypeCast: arg;
        CollateClause: arg;
        CaseExpr: arg args defresult;
        CaseWhen: expr result;
        CoalesceExpr: args;
        MinMaxExpr: args;
        NullTest: arg;
        BooleanTest: arg;
        SubLink: testexpr subselect;
        AArrayExpr: elements;
        RowExpr: args;
        AIndirection: arg indirection;
        AIndices: lidx uidx;
    }
}

/// Anything that may hold nodes.
trait Parts {
    fn visit(&mut self, visitor: Visitor);
}

macro_rules! parts {
    ($($kind:ident: $($field:ident)*;)*) => {$(
        impl Parts for $kind {
            fn visit(&mut self, visitor: Visitor) {
                $(self.$field.visit(visitor);)*
            }
        }
    )*};
}

parts! {
    SelectStmt: with_clause distinct_clause target_list from_clause where_clause group_clause
        having_clause window_clause values_lists larg rarg sort_clause limit_offset limit_count;
    WindowDef: partition_clause order_clause start_offset end_offset;
    WithClause: ctes;
    OnConflictClause: infer target_list where_clause;
    InferClause: index_elems where_clause;
    ReturningClause: exprs;
}

impl Parts for Node {
    fn visit(&mut self, visitor: Visitor) {
        if let Some(node) = &mut self.node {
            visit_nodes(node, visitor);
        }
    }
}

impl<T: Parts> Parts for Vec<T> {
    fn visit(&mut self, visitor: Visitor) {
        for item in self {
            item.visit(visitor);
        }
    }
}

impl<T: Parts> Parts for Option<T> {
    fn visit(&mut self, visitor: Visitor) {
        if let Some(inner) = self {
            inner.visit(visitor);
        }
    }
}

impl<T: Parts> Parts for Box<T> {
    fn visit(&mut self, visitor: Visitor) {
        T::visit(self, visitor);
    }
}
