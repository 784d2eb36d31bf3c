//! Each script in `crates/sql/tests/scripts` must print what it prints on PostgreSQL. `record.sh`,
//! beside them, writes the expected output from a real server.

use std::path::Path;
use std::process::Stdio;

use crate::node::{Node, psql};

async fn prints_what_postgresql_prints(node: Node, name: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sql/tests/scripts");
    let output = tempfile::NamedTempFile::new().unwrap();
    let status = psql(&node.dsn())
        .args(["--echo-all", "--tuples-only", "--set=VERBOSITY=sqlstate"])
        .stdin(std::fs::File::open(folder.join(name).with_extension("sql")).unwrap())
        .stdout(Stdio::from(output.as_file().try_clone().unwrap()))
        .stderr(Stdio::from(output.as_file().try_clone().unwrap()))
        .status();
    assert!(status.await.unwrap().success());
    // A notification names the session that sent it, whose number differs from run to run.
    let masked = std::process::Command::new("sed")
        .args(["-i", r"s/with PID [0-9]*\.$/with PID N./"])
        .arg(output.path())
        .status();
    assert!(masked.unwrap().success());
    let expected = folder.join(name).with_extension("out");
    let diff = std::process::Command::new("diff")
        .arg("-U3")
        .args([&expected, output.path()])
        .output()
        .unwrap();
    assert!(diff.status.success(), "{}", String::from_utf8_lossy(&diff.stdout));
}

#[tokio::test]
async fn checks_and_triggers_that_are_queued_on_disk_keep_their_order() {
    for name in ["deferred_order", "deferred_batches", "removed_parents", "triggers"] {
        let node = Node::writer();
        node.engine.set_spill_bytes(0);
        prints_what_postgresql_prints(node, name).await;
    }
}

#[tokio::test]
async fn scripts_print_the_same_when_every_scan_is_divided() {
    for name in [
        "plans",
        "partitions",
        "cursors",
        "effects",
        "counted_calls",
        "late_columns",
        "with_writes",
        "routine_loops",
        "altering_tables",
        "row_security",
        "domains",
        "composite_columns",
        "writable_views",
        "instead_of_triggers",
        "user_aggregates",
    ] {
        let node = Node::writer();
        let force = format!("ALTER DATABASE ledgerline {}", crate::parallel::FORCE);
        node.client().await.batch_execute(&force).await.unwrap();
        prints_what_postgresql_prints(node, name).await;
    }
}

macro_rules! scripts {
    ($($name:ident)*) => {$(
        #[tokio::test]
        async fn $name() {
            prints_what_postgresql_prints(Node::writer(), stringify!($name)).await;
        }
    )*};
}

scripts!(owners_code name_capture privileges predefined_roles view_security advisories);
scripts!(transactions settings cursors copy plpgsql routines triggers plans corners row_types);
scripts!(loading);
scripts!(nested_values alike_expressions typed_defaults refused_definitions);
scripts!(gin text_search);
scripts!(row_security row_security_leaks policy_definitions column_privileges grant_options);
scripts!(effects select_lists arbiters trigger_columns routine_results with_writes);
scripts!(stored_text stored_meaning);
scripts!(inspection listen);
scripts!(changing_row_types stable_snapshots generated_columns interval_fields);
scripts!(routine_commits routine_returns retyped_indexes);
scripts!(stored_stars accepted_definitions);
scripts!(hidden_functions named_functions);
scripts!(repeated_subqueries);
scripts!(late_columns);
scripts!(guards_without_rows);
scripts!(guarded_lateral_calls);
scripts!(writing_outputs);
scripts!(decided_conditions);
scripts!(spared_operands);
scripts!(calls_in_grouping_sets);
scripts!(two_types);
scripts!(rare_forms);
scripts!(deferred_order deferred_batches generated_in_triggers);
scripts!(altering_tables);
scripts!(literal_moments);
scripts!(value_order);
scripts!(routine_counts);
scripts!(counted_calls shared_keys sorted_calls inserted_calls);
scripts!(shared_sets grouped_sets);
scripts!(routine_loops routine_rows);
scripts!(routine_labels routine_writes routine_errors);
scripts!(trigger_rows trigger_row_types);
scripts!(failed_cursors routine_refusals);
scripts!(claimed_batches);
scripts!(interval_defaults);
scripts!(repeated_keys);
scripts!(removed_parents);
scripts!(lateral_batches);
scripts!(volatile_exists);
scripts!(null_guards written_guards);
scripts!(hidden_rows described_objects);
scripts!(partitions partition_rows copy_snapshots);
scripts!(partition_results view_collations);
scripts!(domains);
scripts!(unlogged);
scripts!(composite_columns);
scripts!(bit_strings);
scripts!(writable_views instead_of_triggers append_only_rules secured_views);
scripts!(polymorphic user_aggregates);
