//! Corners of routines and cursors. The tests expect PostgreSQL 15's answers unless a comment gives
//! another, and those that are expected to fail show known issues.

use crate::node::Node;

async fn replies(schema: &str, query: &str) -> String {
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    node.raw().await.query(query).await
}

async fn insert_with_trigger(statements: &str) -> String {
    let schema = format!(
        "CREATE TABLE t (a int, b int, price numeric(5, 2));
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            {statements}; RETURN new;
        END $$;
        CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()"
    );
    replies(&schema, "INSERT INTO t VALUES (1, 2, 3) RETURNING a::text || b").await
}

#[tokio::test]
async fn a_trigger_cannot_return_a_new_that_was_given_other_types() {
    let replies = insert_with_trigger("new := (new.a, 1.5, new.price)").await;
    assert!(replies.contains("42804"), "{replies}");
}

#[tokio::test]
async fn new_takes_the_names_of_the_row_that_it_is_given() {
    let replies = insert_with_trigger("SELECT new.b, new.a, new.price INTO new; new.b := 0").await;
    assert!(replies.contains("(01), INSERT 0 1"), "{replies}");
}

#[tokio::test]
#[should_panic(expected = "34000")]
async fn a_bound_cursor_that_is_left_open_has_its_variables_name() {
    let schema = "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE c CURSOR FOR SELECT 7; BEGIN OPEN c; END $$";
    let replies = replies(schema, "SELECT f(); FETCH c").await;
    assert!(replies.contains("(7), FETCH 1"), "{replies}");
}

#[tokio::test]
#[should_panic(expected = "0A000")]
async fn a_cursor_that_is_left_open_over_a_write_starts_after_ddl() {
    let schema = "CREATE TABLE t (id int);
        CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN
            OPEN c FOR INSERT INTO t VALUES (7) RETURNING id;
        END $$";
    let replies = replies(schema, "SELECT f(); CREATE TABLE other (); FETCH c").await;
    assert!(replies.contains("(7), FETCH 1"), "{replies}");
}

#[tokio::test]
async fn a_cursor_that_has_failed_still_exists_after_a_rollback_to_a_savepoint() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("BEGIN; DECLARE c CURSOR FOR SELECT 1 / g FROM generate_series(0, 1) g").await;
    raw.query("SAVEPOINT s; FETCH c").await;
    let replies = raw.query("ROLLBACK TO s; FETCH c").await;
    assert!(replies.contains("55000"), "{replies}");
}

#[tokio::test]
async fn return_query_refuses_a_write_without_returning_before_it_runs() {
    let schema = "CREATE TABLE t (id int); CREATE SEQUENCE s;
        CREATE FUNCTION f() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
            RETURN QUERY INSERT INTO t VALUES (nextval('s'));
        EXCEPTION WHEN others THEN RETURN NEXT sqlstate || ' ' || nextval('s');
        END $$";
    let replies = replies(schema, "SELECT f()").await;
    assert!(replies.contains("(42601 1)"), "{replies}");
}

#[tokio::test]
async fn a_row_that_has_its_functions_name_hides_the_parameters() {
    let schema = "CREATE TABLE t (id int);
        CREATE FUNCTION f(a int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE f t; BEGIN RETURN f.a; END $$";
    let replies = replies(schema, "SELECT f(3)").await;
    assert!(replies.contains("42703"), "{replies}");
}

#[tokio::test]
async fn a_cursor_that_a_deferred_trigger_leaves_open_ends_with_the_commit() {
    let schema = "CREATE TABLE t (id int);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT * FROM t; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER f AFTER INSERT ON t INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION f()";
    let replies = replies(schema, "BEGIN; INSERT INTO t VALUES (1); COMMIT; FETCH c").await;
    assert!(replies.contains("COMMIT, ERROR 34000"), "{replies}");
}

#[tokio::test]
async fn new_takes_the_type_of_another_tables_row() {
    let schema = "CREATE TABLE t (a int, b int); CREATE TABLE u AS SELECT 1 a, 2 b;
        CREATE FUNCTION which(t) RETURNS int RETURN 1;
        CREATE FUNCTION which(u) RETURNS int RETURN 2;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            new := (SELECT u FROM u); new.b := which(new); RETURN new;
        END $$;
        CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()";
    let replies = replies(schema, "INSERT INTO t VALUES (0, 0) RETURNING a::text || b").await;
    assert!(replies.contains("(12), INSERT 0 1"), "{replies}");
}

async fn insert_by_way_of_a_record(statements: &str) -> String {
    let schema = format!(
        "CREATE TABLE t (a int, b int); CREATE TABLE u AS SELECT 1 a, 2 b;
        CREATE FUNCTION which(t) RETURNS int RETURN 1;
        CREATE FUNCTION which(u) RETURNS int RETURN 2;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
            r := (SELECT u FROM u); new := r; {statements}; RETURN new;
        END $$;
        CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()"
    );
    replies(&schema, "INSERT INTO t VALUES (0, 0) RETURNING a::text || b").await
}

/// PostgreSQL takes the type that the record has kept.
#[tokio::test]
async fn the_type_of_a_new_that_was_given_a_record_is_refused() {
    for used in ["which(new)", "which((SELECT new))", "pg_typeof(new)", "pg_typeof(ARRAY[new])"] {
        let replies = insert_by_way_of_a_record(&format!("PERFORM {used}")).await;
        assert!(replies.contains("0A000"), "{used}: {replies}");
    }
    let replies = insert_by_way_of_a_record("new.b := length(to_json(new)::text)").await;
    assert!(replies.contains("(113), INSERT 0 1"), "{replies}");
}

#[tokio::test]
async fn a_row_from_a_record_chooses_among_overloads_for_unlike_tables() {
    let schema = "CREATE TABLE t (a int, b int); CREATE TABLE u (c text);
        CREATE FUNCTION which(t) RETURNS int RETURN 1;
        CREATE FUNCTION which(u) RETURNS int RETURN 2;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
            r := (5, 6)::t; new := r; new.b := which(new); RETURN new;
        END $$;
        CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()";
    let replies = replies(schema, "INSERT INTO t VALUES (0, 0) RETURNING a::text || b").await;
    assert!(replies.contains("(51), INSERT 0 1"), "{replies}");
}

/// PostgreSQL 15 gives `(12), INSERT 0 1`.
#[tokio::test]
async fn new_is_passed_on_as_a_row_of_the_triggers_table() {
    let replies =
        insert_by_way_of_a_record("EXECUTE 'SELECT which($1)' INTO new.b USING new").await;
    assert!(replies.contains("(11), INSERT 0 1"), "{replies}");
}

/// PostgreSQL 15 gives `(10), INSERT 0 1`.
#[tokio::test]
async fn a_copy_of_an_unlike_old_cannot_be_compared() {
    let statements = "SELECT 0 a INTO old; IF new <> ALL (ARRAY[old]) THEN new.b := 0; END IF";
    let replies = insert_with_trigger(statements).await;
    assert!(replies.contains("42804"), "{replies}");
}

#[tokio::test]
async fn a_routine_that_retries_conflicts_ends_once_its_writer_is_deposed() {
    let node = Node::writer();
    let (client, watcher) = (node.client().await, node.client().await);
    client.batch_execute("CREATE TABLE t (n int); INSERT INTO t VALUES (0)").await.unwrap();
    let retries = "DO $$ BEGIN PERFORM FROM t; LOOP
        BEGIN
            BEGIN PERFORM pg_sleep(0.001) FROM t; EXCEPTION WHEN serialization_failure THEN NULL; END;
        EXCEPTION WHEN serialization_failure THEN NULL; END;
    END LOOP; END $$";
    client.batch_execute("SET statement_timeout = '60s'").await.unwrap();
    let depose = async {
        let locks = "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass";
        crate::node::until_answer(&watcher, locks, "1").await;
        node.successor(ledgerline_engine::Config::default())
    };
    let began = std::time::Instant::now();
    let (outcome, _successor) = tokio::join!(client.batch_execute(retries), depose);
    assert!(began.elapsed().as_secs() < 60, "only its timeout has ended it");
    let code = crate::node::code(outcome);
    assert!(["40001", "57P01"].contains(&&*code), "{code}");
}
