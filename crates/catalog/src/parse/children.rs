//! The children of every kind of node in a parse tree.
//!
//! `pg_query`'s own traversal skips many fields, and a pass that missed a name would leave stored SQL
//! broken after a rename. So the tables below list them all. `scripts/parse_tree_children.py` writes them.

use pg_query::{NodeRef, protobuf};

/// A field that holds any number of nodes.
trait Nodes {
    fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>));
}

impl Nodes for protobuf::Node {
    fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>)) {
        if let Some(node) = &self.node {
            visit(node.to_ref());
        }
    }
}

impl<T: Nodes> Nodes for Box<T> {
    fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>)) {
        (**self).each(visit);
    }
}

impl<T: Nodes> Nodes for Option<T> {
    fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>)) {
        if let Some(nodes) = self {
            nodes.each(visit);
        }
    }
}

impl<T: Nodes> Nodes for Vec<T> {
    fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>)) {
        for nodes in self {
            nodes.each(visit);
        }
    }
}

/// Handles the fields that hold one kind of node, which is then not wrapped in a
/// [`protobuf::Node`].
macro_rules! typed_fields {
    ($($message:ident => $variant:ident)*) => {
        $(impl Nodes for protobuf::$message {
            fn each<'a>(&'a self, visit: &mut dyn FnMut(NodeRef<'a>)) {
                visit(NodeRef::$variant(self));
            }
        })*
    };
}

macro_rules! node_children {
    ($($variant:ident($($field:ident),*))*) => {
        /// Calls `visit` for each node directly beneath this one.
        pub(crate) fn for_each_child<'a>(node: NodeRef<'a>, visit: &mut dyn FnMut(NodeRef<'a>)) {
            match node {
                $(NodeRef::$variant(_parent) => {
                    $(_parent.$field.each(visit);)*
                })*
            }
        }
    };
}

node_children! {
    AArrayExpr(elements)
    AConst()
    AExpr(name, lexpr, rexpr)
    AIndices(lidx, uidx)
    AIndirection(arg, indirection)
    AStar()
    AccessPriv(cols)
    Aggref(xpr, aggargtypes, aggdirectargs, args, aggorder, aggdistinct, aggfilter)
    Alias(colnames)
    AlterCollationStmt(collname)
    AlterDatabaseRefreshCollStmt()
    AlterDatabaseSetStmt(setstmt)
    AlterDatabaseStmt(options)
    AlterDefaultPrivilegesStmt(options, action)
    AlterDomainStmt(type_name, def)
    AlterEnumStmt(type_name)
    AlterEventTrigStmt()
    AlterExtensionContentsStmt(object)
    AlterExtensionStmt(options)
    AlterFdwStmt(func_options, options)
    AlterForeignServerStmt(options)
    AlterFunctionStmt(func, actions)
    AlterObjectDependsStmt(relation, object, extname)
    AlterObjectSchemaStmt(relation, object)
    AlterOpFamilyStmt(opfamilyname, items)
    AlterOperatorStmt(opername, options)
    AlterOwnerStmt(relation, object, newowner)
    AlterPolicyStmt(table, roles, qual, with_check)
    AlterPublicationStmt(options, pubobjects)
    AlterRoleSetStmt(role, setstmt)
    AlterRoleStmt(role, options)
    AlterSeqStmt(sequence, options)
    AlterStatsStmt(defnames, stxstattarget)
    AlterSubscriptionStmt(publication, options)
    AlterSystemStmt(setstmt)
    AlterTableCmd(newowner, def)
    AlterTableMoveAllStmt(roles)
    AlterTableSpaceOptionsStmt(options)
    AlterTableStmt(relation, cmds)
    AlterTsconfigurationStmt(cfgname, tokentype, dicts)
    AlterTsdictionaryStmt(dictname, options)
    AlterTypeStmt(type_name, options)
    AlterUserMappingStmt(user, options)
    AlternativeSubPlan(xpr, subplans)
    ArrayCoerceExpr(xpr, arg, elemexpr)
    ArrayExpr(xpr, elements)
    AtalterConstraint()
    BitString()
    BoolExpr(xpr, args)
    Boolean()
    BooleanTest(xpr, arg)
    CallContext()
    CallStmt(funccall, funcexpr, outargs)
    CaseExpr(xpr, arg, args, defresult)
    CaseTestExpr(xpr)
    CaseWhen(xpr, expr, result)
    CheckPointStmt()
    ClosePortalStmt()
    ClusterStmt(relation, params)
    CoalesceExpr(xpr, args)
    CoerceToDomain(xpr, arg)
    CoerceToDomainValue(xpr)
    CoerceViaIo(xpr, arg)
    CollateClause(arg, collname)
    CollateExpr(xpr, arg)
    ColumnDef(type_name, raw_default, cooked_default, identity_sequence, coll_clause, constraints,
        fdwoptions)
    ColumnRef(fields)
    CommentStmt(object)
    CommonTableExpr(aliascolnames, ctequery, search_clause, cycle_clause, ctecolnames, ctecoltypes,
        ctecoltypmods, ctecolcollations)
    CompositeTypeStmt(typevar, coldeflist)
    Constraint(raw_expr, keys, including, exclusions, options, where_clause, pktable, fk_attrs,
        pk_attrs, fk_del_set_cols, old_conpfeqop)
    ConstraintsSetStmt(constraints)
    ConvertRowtypeExpr(xpr, arg)
    CopyStmt(relation, query, attlist, options, where_clause)
    CreateAmStmt(handler_name)
    CreateCastStmt(sourcetype, targettype, func)
    CreateConversionStmt(conversion_name, func_name)
    CreateDomainStmt(domainname, type_name, coll_clause, constraints)
    CreateEnumStmt(type_name, vals)
    CreateEventTrigStmt(whenclause, funcname)
    CreateExtensionStmt(options)
    CreateFdwStmt(func_options, options)
    CreateForeignServerStmt(options)
    CreateForeignTableStmt(base_stmt, options)
    CreateFunctionStmt(funcname, parameters, return_type, options, sql_body)
    CreateOpClassItem(name, order_family, class_args, storedtype)
    CreateOpClassStmt(opclassname, opfamilyname, datatype, items)
    CreateOpFamilyStmt(opfamilyname)
    CreatePlangStmt(plhandler, plinline, plvalidator)
    CreatePolicyStmt(table, roles, qual, with_check)
    CreatePublicationStmt(options, pubobjects)
    CreateRangeStmt(type_name, params)
    CreateRoleStmt(options)
    CreateSchemaStmt(authrole, schema_elts)
    CreateSeqStmt(sequence, options)
    CreateStatsStmt(defnames, stat_types, exprs, relations)
    CreateStmt(relation, table_elts, inh_relations, partbound, partspec, of_typename, constraints,
        nnconstraints, options)
    CreateSubscriptionStmt(publication, options)
    CreateTableAsStmt(query, into)
    CreateTableSpaceStmt(owner, options)
    CreateTransformStmt(type_name, fromsql, tosql)
    CreateTrigStmt(relation, funcname, args, columns, when_clause, transition_rels, constrrel)
    CreateUserMappingStmt(user, options)
    CreatedbStmt(options)
    CtecycleClause(cycle_col_list, cycle_mark_value, cycle_mark_default)
    CtesearchClause(search_col_list)
    CurrentOfExpr(xpr)
    DeallocateStmt()
    DeclareCursorStmt(query)
    DefElem(arg)
    DefineStmt(defnames, args, definition)
    DeleteStmt(relation, using_clause, where_clause, returning_clause, with_clause)
    DiscardStmt()
    DistinctExpr(xpr, args)
    DoStmt(args)
    DropOwnedStmt(roles)
    DropRoleStmt(roles)
    DropStmt(objects)
    DropSubscriptionStmt()
    DropTableSpaceStmt()
    DropUserMappingStmt(user)
    DropdbStmt(options)
    ExecuteStmt(params)
    ExplainStmt(query, options)
    FetchStmt()
    FieldSelect(xpr, arg)
    FieldStore(xpr, arg, newvals, fieldnums)
    Float()
    FromExpr(fromlist, quals)
    FuncCall(funcname, args, agg_order, agg_filter, over)
    FuncExpr(xpr, args)
    FunctionParameter(arg_type, defexpr)
    GrantRoleStmt(granted_roles, grantee_roles, opt, grantor)
    GrantStmt(objects, privileges, grantees, grantor)
    GroupingFunc(xpr, args, refs)
    GroupingSet(content)
    ImportForeignSchemaStmt(table_list, options)
    IndexElem(expr, collation, opclass, opclassopts)
    IndexStmt(relation, index_params, index_including_params, options, where_clause,
        exclude_op_names)
    InferClause(index_elems, where_clause)
    InferenceElem(xpr, expr)
    InlineCodeBlock()
    InsertStmt(relation, cols, select_stmt, on_conflict_clause, returning_clause, with_clause)
    IntList(items)
    Integer()
    IntoClause(rel, col_names, options, view_query)
    JoinExpr(larg, rarg, using_clause, join_using_alias, quals, alias)
    JsonAggConstructor(output, agg_filter, agg_order, over)
    JsonArgument(val)
    JsonArrayAgg(constructor, arg)
    JsonArrayConstructor(exprs, output)
    JsonArrayQueryConstructor(query, output, format)
    JsonBehavior(expr)
    JsonConstructorExpr(xpr, args, func, coercion, returning)
    JsonExpr(xpr, formatted_expr, format, path_spec, returning, passing_names, passing_values,
        on_empty, on_error)
    JsonFormat()
    JsonFuncExpr(context_item, pathspec, passing, output, on_empty, on_error)
    JsonIsPredicate(expr, format)
    JsonKeyValue(key, value)
    JsonObjectAgg(constructor, arg)
    JsonObjectConstructor(exprs, output)
    JsonOutput(type_name, returning)
    JsonParseExpr(expr, output)
    JsonReturning(format)
    JsonScalarExpr(expr, output)
    JsonSerializeExpr(expr, output)
    JsonTable(context_item, pathspec, passing, columns, on_error, alias)
    JsonTableColumn(type_name, pathspec, format, columns, on_empty, on_error)
    JsonTablePath()
    JsonTablePathScan(plan, path, child)
    JsonTablePathSpec(string)
    JsonTableSiblingJoin(plan, lplan, rplan)
    JsonValueExpr(raw_expr, formatted_expr, format)
    List(items)
    ListenStmt()
    LoadStmt()
    LockStmt(relations)
    LockingClause(locked_rels)
    MergeAction(qual, target_list, update_colnos)
    MergeStmt(relation, source_relation, join_condition, merge_when_clauses, returning_clause,
        with_clause)
    MergeSupportFunc(xpr)
    MergeWhenClause(condition, target_list, values)
    MinMaxExpr(xpr, args)
    MultiAssignRef(source)
    NamedArgExpr(xpr, arg)
    NextValueExpr(xpr)
    NotifyStmt()
    NullIfExpr(xpr, args)
    NullTest(xpr, arg)
    ObjectWithArgs(objname, objargs, objfuncargs)
    OidList(items)
    OnConflictClause(infer, target_list, where_clause)
    OnConflictExpr(arbiter_elems, arbiter_where, on_conflict_set, on_conflict_where, excl_rel_tlist)
    OpExpr(xpr, args)
    Param(xpr)
    ParamRef()
    PartitionBoundSpec(listdatums, lowerdatums, upperdatums)
    PartitionCmd(name, bound)
    PartitionElem(expr, collation, opclass)
    PartitionRangeDatum(value)
    PartitionSpec(part_params)
    PlassignStmt(indirection, val)
    PrepareStmt(argtypes, query)
    PublicationObjSpec(pubtable)
    PublicationTable(relation, where_clause, columns)
    Query(utility_stmt, cte_list, rtable, rteperminfos, jointree, merge_action_list,
        merge_join_condition, target_list, on_conflict, returning_list, group_clause, grouping_sets,
        having_qual, window_clause, distinct_clause, sort_clause, limit_offset, limit_count,
        row_marks, set_operations, constraint_deps, with_check_options)
    RangeFunction(functions, alias, coldeflist)
    RangeSubselect(subquery, alias)
    RangeTableFunc(docexpr, rowexpr, namespaces, columns, alias)
    RangeTableFuncCol(type_name, colexpr, coldefexpr)
    RangeTableSample(relation, method, args, repeatable)
    RangeTblEntry(alias, eref, tablesample, subquery, joinaliasvars, joinleftcols, joinrightcols,
        join_using_alias, functions, tablefunc, values_lists, coltypes, coltypmods, colcollations,
        groupexprs, security_quals)
    RangeTblFunction(funcexpr, funccolnames, funccoltypes, funccoltypmods, funccolcollations)
    RangeTblRef()
    RangeVar(alias)
    RawStmt(stmt)
    ReassignOwnedStmt(roles, newrole)
    RefreshMatViewStmt(relation)
    ReindexStmt(relation, params)
    RelabelType(xpr, arg)
    RenameStmt(relation, object)
    ReplicaIdentityStmt()
    ResTarget(indirection, val)
    ReturnStmt(returnval)
    ReturningClause(options, exprs)
    ReturningExpr(xpr, retexpr)
    ReturningOption()
    RoleSpec()
    RowCompareExpr(xpr, opnos, opfamilies, inputcollids, largs, rargs)
    RowExpr(xpr, args, colnames)
    RowMarkClause()
    RtepermissionInfo()
    RuleStmt(relation, where_clause, actions)
    ScalarArrayOpExpr(xpr, args)
    SecLabelStmt(object)
    SelectStmt(distinct_clause, into_clause, target_list, from_clause, where_clause, group_clause,
        having_clause, window_clause, values_lists, sort_clause, limit_offset, limit_count,
        locking_clause, with_clause, larg, rarg)
    SetOperationStmt(larg, rarg, col_types, col_typmods, col_collations, group_clauses)
    SetToDefault(xpr)
    SortBy(node, use_op)
    SortGroupClause()
    SqlvalueFunction(xpr)
    StatsElem(expr)
    String()
    SubLink(xpr, testexpr, oper_name, subselect)
    SubPlan(xpr, testexpr, param_ids, set_param, par_param, args)
    SubscriptingRef(xpr, refupperindexpr, reflowerindexpr, refexpr, refassgnexpr)
    TableFunc(ns_uris, ns_names, docexpr, rowexpr, colnames, coltypes, coltypmods, colcollations,
        colexprs, coldefexprs, colvalexprs, passingvalexprs, plan)
    TableLikeClause(relation)
    TableSampleClause(args, repeatable)
    TargetEntry(xpr, expr)
    TransactionStmt(options)
    TriggerTransition()
    TruncateStmt(relations)
    TypeCast(arg, type_name)
    TypeName(names, typmods, array_bounds)
    UnlistenStmt()
    UpdateStmt(relation, target_list, where_clause, from_clause, returning_clause, with_clause)
    VacuumRelation(relation, va_cols)
    VacuumStmt(options, rels)
    Var(xpr)
    VariableSetStmt(args)
    VariableShowStmt()
    ViewStmt(view, aliases, query, options)
    WindowClause(partition_clause, order_clause, start_offset, end_offset)
    WindowDef(partition_clause, order_clause, start_offset, end_offset)
    WindowFunc(xpr, args, aggfilter, run_condition)
    WindowFuncRunCondition(xpr, arg)
    WithCheckOption(qual)
    WithClause(ctes)
    XmlExpr(xpr, named_args, arg_names, args)
    XmlSerialize(expr, type_name)
}

typed_fields! {
    Alias => Alias
    CollateClause => CollateClause
    CreateStmt => CreateStmt
    CteCycleClause => CtecycleClause
    CteSearchClause => CtesearchClause
    FromExpr => FromExpr
    FuncCall => FuncCall
    FuncExpr => FuncExpr
    GrantStmt => GrantStmt
    InferClause => InferClause
    IntoClause => IntoClause
    JsonAggConstructor => JsonAggConstructor
    JsonBehavior => JsonBehavior
    JsonFormat => JsonFormat
    JsonKeyValue => JsonKeyValue
    JsonOutput => JsonOutput
    JsonReturning => JsonReturning
    JsonTablePath => JsonTablePath
    JsonTablePathSpec => JsonTablePathSpec
    JsonValueExpr => JsonValueExpr
    ObjectWithArgs => ObjectWithArgs
    OnConflictClause => OnConflictClause
    OnConflictExpr => OnConflictExpr
    PartitionBoundSpec => PartitionBoundSpec
    PartitionSpec => PartitionSpec
    PublicationTable => PublicationTable
    Query => Query
    RangeVar => RangeVar
    ReturningClause => ReturningClause
    RoleSpec => RoleSpec
    SelectStmt => SelectStmt
    String => String
    TableFunc => TableFunc
    TableSampleClause => TableSampleClause
    TypeName => TypeName
    VariableSetStmt => VariableSetStmt
    WindowDef => WindowDef
    WithClause => WithClause
}
