//! Each script in tests/scripts must print what it prints on PostgreSQL. `record.sh`, beside them,
//! writes the expected output from a real server.

use std::path::Path;
use std::process::Stdio;

use crate::node::{Node, psql};

async fn prints_what_postgresql_prints(name: &str) {
    let (node, folder) =
        (Node::writer(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scripts"));
    let output = tempfile::NamedTempFile::new().unwrap();
    let status = psql(&node.dsn())
        .args(["--echo-all", "--tuples-only", "--set=VERBOSITY=sqlstate"])
        .stdin(std::fs::File::open(folder.join(name).with_extension("sql")).unwrap())
        .stdout(Stdio::from(output.as_file().try_clone().unwrap()))
        .stderr(Stdio::from(output.as_file().try_clone().unwrap()))
        .status();
    assert!(status.await.unwrap().success());
    let expected = folder.join(name).with_extension("out");
    let diff = std::process::Command::new("diff")
        .arg("-U3")
        .args([&expected, output.path()])
        .output()
        .unwrap();
    assert!(diff.status.success(), "{}", String::from_utf8_lossy(&diff.stdout));
}

macro_rules! scripts {
    ($($name:ident)*) => {$(
        #[tokio::test]
        async fn $name() {
            prints_what_postgresql_prints(stringify!($name)).await;
        }
    )*};
}

scripts!(owners_code name_capture privileges predefined_roles view_security advisories);
scripts!(transactions settings cursors copy plpgsql routines triggers plans corners row_types);
scripts!(stored_text stored_meaning);
scripts!(effects select_lists arbiters trigger_columns routine_results with_writes);
scripts!(changing_row_types stable_snapshots generated_columns interval_fields);
scripts!(routine_commits routine_returns retyped_indexes);
scripts!(stored_stars);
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
scripts!(null_guards);
