//! Whatever PostgreSQL's own catalogs list is either here or refused. None of it "does not exist".

use super::Servers;
use super::client::{connect, run_simply};

/// Each makes one statement for every function, operator, relation, setting or type.
const STATEMENTS: [&str; 5] = [
    "SELECT format('PREPARE p AS SELECT pg_catalog.%I(%s); DEALLOCATE p', proname,
         (SELECT string_agg('NULL::' || CASE WHEN t::regtype::text LIKE 'any%array' THEN 'int[]'
              WHEN t::regtype::text ~ 'any' THEN 'int' ELSE t::regtype::text END, ', ' ORDER BY at)
          FROM unnest(proargtypes) WITH ORDINALITY AS parameter(t, at)))
     FROM pg_proc WHERE pronamespace = 11 AND NOT proargtypes::oid[] && '{2275,2281}'",
    "SELECT format('SELECT %s %s NULL::%s', 'NULL::' || nullif(oprleft, 0)::regtype, oprname, oprright::regtype)
     FROM pg_operator WHERE oprleft::regtype::text || oprright::regtype::text !~ 'any|aclitem'",
    "SELECT format('SELECT FROM %s LIMIT 0', oid::regclass) FROM pg_class WHERE relkind IN ('r', 'v')",
    "SELECT 'SHOW ' || name FROM pg_settings",
    "SELECT format('SELECT NULL::%s', oid::regtype) FROM pg_type WHERE typnamespace = 11 AND typcategory NOT IN ('A', 'C')",
];

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_postgresql_has_is_said_not_to_exist() {
    let servers = Servers::start().await;
    let (ours, theirs) = (connect(&servers.ours()).await, connect(&servers.theirs()).await);
    let mut denied = Vec::new();
    for maker in STATEMENTS {
        for sql in
            run_simply(&theirs, maker).await.expect(maker).rows.into_iter().flatten().flatten()
        {
            if run_simply(&theirs, &sql).await.is_ok()
                && let Err(failure) = run_simply(&ours, &sql).await
                && failure.state != "0A000"
            {
                denied.push(format!("{sql}: {failure}"));
            }
        }
    }
    assert!(denied.is_empty(), "{}", denied.join("\n"));
}
