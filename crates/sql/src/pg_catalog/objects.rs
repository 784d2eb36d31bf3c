//! The catalogs of schemas, functions, roles and the database, and of everything's comments.

use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, Function, IndexMethod, Language, Namer, Object, ObjectClass, Oid, PG_CATALOG,
    Parallel, ParameterMode, Role, Schema,
};
use ledgerline_value::{Value, Volatility};

use super::classes::{HEAP, PG_CLASS};
use super::constraints::{self, PG_CONSTRAINT, PG_TRIGGER};
use super::definitions;
use super::policies::{self, PG_POLICY};
use super::rights::{acl, acl_items};
use super::routines::{PG_EXTENSION, built_in_with};
use super::rules::PG_REWRITE;
use super::types::PG_TYPE;
use crate::Context;
use crate::ddl::extension::AVAILABLE;
use crate::system_object::relation::{Row, attnum, list, settings, vector};
use crate::system_object::{SystemRelation, row};

pub(super) const PG_NAMESPACE: Oid = 2615;
pub(super) const PG_PROC: Oid = 1255;
pub(super) const PG_DATABASE: Oid = 1262;
pub(super) const PG_AUTHID: Oid = 1260;
pub(super) const INTERNAL: Oid = 12;
const SQL: Oid = 14;
const PLPGSQL: Oid = 13568;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_NAMESPACE,
            "pg_namespace",
            "oid oid, nspname name, nspowner oid, nspacl _aclitem",
            |cx| {
                let schemas = cx.catalog.schemas();
                schemas
                    .map(|it| row![it.oid, &*it.name, it.owner, acl(&cx.catalog, &**it)])
                    .collect()
            },
        ),
        SystemRelation::new(
            3394,
            "pg_init_privs",
            "objoid oid, classoid oid, objsubid int4=0, privtype char=i, initprivs _aclitem",
            initial_privileges,
        ),
        SystemRelation::by_key(
            PG_PROC,
            "pg_proc",
            "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, procost float4, \
             prorows float4, provariadic oid, prosupport regproc=-, prokind char, prosecdef bool, \
             proleakproof bool, proisstrict bool, proretset bool, provolatile char, \
             proparallel char, pronargs int2, pronargdefaults int2, prorettype oid, \
             proargtypes oidvector, proallargtypes _oid, proargmodes _char, proargnames _text, \
             proargdefaults pg_node_tree, protrftypes _oid=null, prosrc text, probin text=null, \
             prosqlbody pg_node_tree, proconfig _text, proacl _aclitem",
            |cx, key| {
                let namer = cx.namer();
                let built_in =
                    built_in_with(key).map(|(function, aggregate)| (function, *aggregate));
                let all =
                    built_in.chain(key.objects(&cx.catalog).filter_map(|object| match object {
                        Object::Function(function) => {
                            Some((&**function, function.aggregate.is_some()))
                        }
                        _ => None,
                    }));
                all.map(|(function, aggregate)| describe_function(cx, &namer, function, aggregate))
                    .chain(super::support_functions::rows(key))
                    .collect()
            },
        ),
        SystemRelation::new(
            2612,
            "pg_language",
            "oid oid, lanname name, lanowner oid=10, lanispl bool, lanpltrusted bool, \
             lanplcallfoid oid=0, laninline oid=0, lanvalidator oid=0, lanacl _aclitem=null",
            |_| {
                vec![
                    row![INTERNAL, "internal", false, false],
                    row![SQL, "sql", false, true],
                    row![PLPGSQL, "plpgsql", true, true],
                ]
            },
        ),
        SystemRelation::new(
            2601,
            "pg_am",
            "oid oid, amname name, amhandler regproc=-, amtype char",
            |_| {
                let of_indexes = IndexMethod::ALL.map(|it| row![it.oid(), it.name(), "i"]);
                [row![HEAP, "heap", "t"]].into_iter().chain(of_indexes).collect()
            },
        ),
        SystemRelation::new(
            1213,
            "pg_tablespace",
            "oid oid=1663, spcname name, spcowner oid=10, spcacl _aclitem=null, \
             spcoptions _text=null",
            |_| vec![row!["pg_default"]],
        ),
        SystemRelation::new(
            PG_DATABASE,
            "pg_database",
            "oid oid, datname name, datdba oid, encoding int4=6, datlocprovider char=c, \
             datistemplate bool, datallowconn bool, datconnlimit int4, datfrozenxid xid=0, \
             datminmxid xid=0, dattablespace oid=1663, datcollate text, datctype text, \
             daticulocale text=null, datcollversion text=null, datacl _aclitem",
            |cx| {
                let rows = cx.catalog.databases().map(|it| {
                    row![
                        it.id.0,
                        &*it.name,
                        it.owner,
                        it.is_template,
                        !it.refuses_connections,
                        shown_limit(it.connection_limit),
                        it.collate.name(),
                        it.ctype.name(),
                        acl(&cx.catalog, &**it)
                    ]
                });
                rows.collect()
            },
        ),
        SystemRelation::new(
            826,
            "pg_default_acl",
            "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem",
            default_privileges,
        ),
        SystemRelation::new(
            2609,
            "pg_description",
            "objoid oid, classoid oid, objsubid int4, description text",
            |cx| {
                let local = comments(&cx.catalog).into_iter().filter(|it| !it.is_shared());
                local.map(|it| row![it.object, it.class, it.column, it.text]).collect()
            },
        ),
        SystemRelation::new(
            2396,
            "pg_shdescription",
            "objoid oid, classoid oid, description text",
            |cx| {
                let shared = comments(&cx.catalog).into_iter().filter(Comment::is_shared);
                shared.map(|it| row![it.object, it.class, it.text]).collect()
            },
        ),
    ]
    .into_iter()
    .chain(role_relations())
    .collect()
}

fn shown_limit(limit: Option<u32>) -> i32 {
    limit.map_or(-1, u32::cast_signed)
}

fn valid_until(role: &Role) -> Option<Value> {
    role.valid_until.map(Value::TimestampTz)
}

fn role_relations() -> Vec<SystemRelation> {
    fn attributes(role: &Role) -> Row {
        row![
            &*role.name,
            role.superuser,
            role.inherit,
            role.create_role,
            role.create_db,
            role.login,
            role.replication
        ]
    }
    vec![
        SystemRelation::new(
            PG_AUTHID,
            "pg_authid",
            "oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, \
             rolcreatedb bool, rolcanlogin bool, rolreplication bool, rolbypassrls bool, \
             rolconnlimit int4, rolpassword text, rolvaliduntil timestamptz",
            |cx| {
                let verifier = |role: &Role| {
                    let text = role.verifier.as_ref().map(|it| it.to_text());
                    row![
                        role.bypass_row_security,
                        shown_limit(role.connection_limit),
                        text,
                        valid_until(role)
                    ]
                };
                cx.catalog
                    .roles()
                    .map(|it| [row![it.oid], attributes(it), verifier(it)].concat())
                    .collect()
            },
        )
        .for_superusers(),
        SystemRelation::new(
            12000,
            "pg_roles",
            "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, \
             rolcanlogin bool, rolreplication bool, rolconnlimit int4, \
             rolpassword text=********, rolvaliduntil timestamptz, rolbypassrls bool, \
             rolconfig _text, oid oid",
            |cx| {
                let rest = |it: &Role| {
                    row![
                        shown_limit(it.connection_limit),
                        valid_until(it),
                        it.bypass_row_security,
                        settings(&it.settings),
                        it.oid
                    ]
                };
                cx.catalog.roles().map(|it| [attributes(it), rest(it)].concat()).collect()
            },
        ),
        SystemRelation::new(
            12014,
            "pg_user",
            "usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool, \
             usebypassrls bool, passwd text=********, valuntil timestamptz, useconfig _text",
            |cx| {
                let users = cx.catalog.roles().filter(|role| role.login);
                let describe = |it: &Role| {
                    row![
                        &*it.name,
                        it.oid,
                        it.create_db,
                        it.superuser,
                        it.replication,
                        it.bypass_row_security,
                        valid_until(it),
                        settings(&it.settings)
                    ]
                };
                users.map(|user| describe(user)).collect()
            },
        ),
        SystemRelation::new(
            1261,
            "pg_auth_members",
            "roleid oid, member oid, grantor oid, admin_option bool",
            |cx| {
                let of = |role: &Role| -> Vec<Row> {
                    role.member_of
                        .iter()
                        .map(|it| row![it.role, role.oid, it.grantor, it.admin])
                        .collect()
                };
                cx.catalog.roles().flat_map(|role| of(role)).collect()
            },
        ),
        SystemRelation::new(
            2964,
            "pg_db_role_setting",
            "setdatabase oid, setrole oid, setconfig _text",
            |cx| {
                let roles = cx.catalog.roles().map(|role| (0, role.oid, &role.settings));
                let in_databases = cx.catalog.databases().flat_map(|it| {
                    let lists = it.role_settings.iter().chain([(&0, &it.settings)]);
                    lists.map(|(role, list)| (it.id.0, *role, list))
                });
                let all = roles.chain(in_databases).filter(|it| !it.2.is_empty());
                all.map(|(database, role, list)| row![database, role, settings(list)]).collect()
            },
        ),
    ]
}

fn describe_function(cx: &Context, namer: &Namer, function: &Function, is_aggregate: bool) -> Row {
    let parameters = || function.parameters.iter();
    // As in PostgreSQL, modes are listed only if some parameter is not a plain input.
    let has_modes = function.outputs().next().is_some() || function.variadic;
    let modes = parameters().filter(|_| has_modes).map(|parameter| match parameter.mode {
        _ if function.is_variadic(parameter) => "v",
        ParameterMode::In => "i",
        ParameterMode::Out => "o",
        ParameterMode::InOut => "b",
        ParameterMode::Table => "t",
    });
    let has_names = parameters().any(|parameter| !parameter.name.is_empty());
    let defaults: Vec<_> = parameters()
        .flat_map(|it| &it.default)
        .map(|it| cx.shown(function.oid, it, namer))
        .collect();
    row![
        function.oid,
        &*function.name,
        function.schema,
        function.owner,
        match function.language {
            _ if function.schema == PG_CATALOG || is_aggregate => INTERNAL,
            Language::Sql => SQL,
            Language::PlPgSql => PLPGSQL,
        },
        function.advice.cost,
        if function.returns_set { function.advice.rows } else { 0.0 },
        function
            .inputs()
            .find(|it| function.is_variadic(it))
            .and_then(|it| it.ty.variadic_element())
            .map_or(0, |ty| ty.oid()),
        if function.is_procedure {
            "p"
        } else if is_aggregate {
            "a"
        } else {
            "f"
        },
        function.security_definer,
        function.advice.leakproof,
        function.strict,
        function.returns_set,
        match function.volatility {
            Volatility::Immutable => "i",
            Volatility::Stable => "s",
            Volatility::Volatile => "v",
        },
        match function.advice.parallel {
            Parallel::Safe => "s",
            Parallel::Restricted => "r",
            Parallel::Unsafe => "u",
        },
        function.inputs().count() as i64,
        defaults.len() as i64,
        function.returns.oid(),
        vector(function.inputs().map(|input| input.ty.oid())),
        list(parameters().filter(|_| has_modes).map(|parameter| parameter.ty.oid())),
        list(modes),
        list(parameters().filter(|_| has_names).map(|parameter| &*parameter.name)),
        (!defaults.is_empty()).then(|| defaults.join(", ")),
        if function.bound.is_some() { "" } else { &function.body },
        definitions::bound_body(cx, function),
        settings(&function.settings),
        acl(&namer.catalog, function),
    ]
}

/// Lists the rows of `pg_init_privs`. A dump leaves these out. Otherwise it would open the catalogs
/// of the server that it is restored to as far as ours are open, and there some hold secrets.
fn initial_privileges(cx: &Context) -> Vec<Row> {
    let built_in = super::catalog();
    let public = Arc::new(Schema::public());
    let schemas = built_in.schemas().chain([&public]);
    let schemas = schemas.map(|it| row![it.oid, PG_NAMESPACE, acl(&cx.catalog, &**it)]);
    let relations = built_in.relations().filter(|relation| relation.acl.is_some());
    schemas.chain(relations.map(|it| row![it.oid, PG_CLASS, acl(&cx.catalog, &**it)])).collect()
}

fn default_privileges(cx: &Context) -> Vec<Row> {
    let describe = |it: &ledgerline_catalog::DefaultGrants| {
        let class = match it.class {
            ObjectClass::Table => "r",
            ObjectClass::Sequence => "S",
            ObjectClass::Function => "f",
        };
        let items: Value = acl_items(&cx.catalog, it.role, &it.grants);
        row![it.oid, it.role, it.schema.unwrap_or(0), class, items]
    };
    cx.catalog.database().default_grants.iter().map(describe).collect()
}

pub(super) struct Comment<'a> {
    pub object: Oid,
    /// The catalog that lists the object.
    pub class: Oid,
    /// An `attnum`, or 0 for the whole object.
    pub column: i64,
    pub text: &'a str,
}

impl Comment<'_> {
    fn is_shared(&self) -> bool {
        matches!(self.class, PG_DATABASE | PG_AUTHID)
    }
}

pub(super) fn comments(catalog: &Catalog) -> Vec<Comment<'_>> {
    let mut all: Vec<(Oid, Oid, i64, Option<&str>)> = Vec::new();
    for object in catalog.objects() {
        let (class, comment) = match object {
            Object::Database(it) => (PG_DATABASE, &it.comment),
            Object::Role(it) => (PG_AUTHID, &it.comment),
            Object::Publication(it) => (super::publications::PG_PUBLICATION, &it.comment),
            Object::Subscription(it) => {
                (crate::replication::subscriber::PG_SUBSCRIPTION, &it.comment)
            }
            Object::Schema(it) => (PG_NAMESPACE, &it.comment),
            Object::Function(it) => (PG_PROC, &it.comment),
            Object::Enum(it) => (PG_TYPE, &it.comment),
            Object::Domain(it) => (PG_TYPE, &it.comment),
            Object::Relation(it) => (PG_CLASS, &it.comment),
        };
        all.push((object.oid(), class, 0, comment.as_deref()));
    }
    for table in catalog.user_relations() {
        let columns = table.live_columns();
        all.extend(
            columns.map(|(id, it)| (table.oid, PG_CLASS, attnum(id), it.comment.as_deref())),
        );
        all.extend(table.rules().iter().map(|it| (it.oid, PG_REWRITE, 0, it.comment.as_deref())));
        all.extend(table.indexes().map(|it| (it.oid, PG_CLASS, 0, it.comment.as_deref())));
    }
    all.extend(constraints::all(catalog).iter().map(|it| (it.oid, PG_CONSTRAINT, 0, it.comment())));
    let checks = catalog.domain_checks();
    all.extend(checks.map(|(_, it)| (it.oid, PG_CONSTRAINT, 0, it.comment.as_deref())));
    for extension in &AVAILABLE {
        all.extend(
            extension
                .installed(catalog)
                .map(|(oid, _)| (oid, PG_EXTENSION, 0, Some(extension.comment))),
        );
    }
    all.extend(policies::all(catalog).map(|(_, it)| (it.oid, PG_POLICY, 0, it.comment.as_deref())));
    let triggers = constraints::triggers(catalog);
    all.extend(triggers.map(|(_, it)| (it.oid, PG_TRIGGER, 0, it.comment.as_deref())));
    all.into_iter()
        .filter_map(|(object, class, column, text)| {
            Some(Comment { object, class, column, text: text? })
        })
        .collect()
}
