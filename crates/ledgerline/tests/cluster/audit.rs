//! The black-box audit, with each kind of fault once. A failure keeps its record and logs with
//! `KEEP_CLUSTER=1`.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use clap::Parser;
use ledgerline_testbed::audit::{Args, run};
use ledgerline_testbed::{Site, block_on, complaint, succeed};
use tokio::process::Command;

async fn audit(flags: &str) {
    let site = Site::reserve().await;
    let line = format!("audit -R 200 --riders 5000 {flags} --port {} --dir", site.first_port);
    let dir = site.path("audit");
    let args = Args::parse_from(line.split_whitespace().chain(dir.to_str()));
    // It bounds each of its own waits, and may rightly take longer than other tests may.
    tokio::task::spawn_blocking(move || block_on(run(&args))).await.unwrap().unwrap();
}

#[tokio::test]
async fn audit_run_hands_its_options_to_the_testbed_or_says_where_to_get_one() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let binary = directory.path().canonicalize().unwrap().join("ledgerline");
    succeed(Command::new("cp").arg(env!("CARGO_BIN_EXE_ledgerline")).arg(&binary)).await;
    let mut command = Command::new(&binary);
    command.args(["audit", "run", "--dir", "D", "-R", "200"]);
    assert!(complaint(&mut command).await.contains("Run `make build` in a checkout"));

    symlink("/bin/echo", binary.with_file_name("ledgerline-testbed")).unwrap();
    let expected = format!("--binary {} audit --dir D -R 200", binary.display());
    assert_eq!(succeed(&mut command).await.trim(), expected);
}

#[tokio::test]
async fn promises_hold_while_processes_and_the_network_fail() {
    let faults = "pause-writer,isolate-writer,hurt-replica,hurt-zone,switchover,chaos,\
                  split-brain,interrupt-drain,kill-writer";
    audit(&format!("--groups 40 --faults {faults}")).await;
}

#[tokio::test]
async fn promises_hold_while_disks_and_quorums_are_lost() {
    let faults = "lose-zone-and-node,blackout,old-disks,hurt-metadata,interrupt-recovery,\
                  hide-last-commits,damaged-disk,kill-everything";
    audit(&format!("--groups 40 --etcd --fan-out relays --cache-mb 4 --faults {faults}")).await;
}

#[tokio::test]
async fn commits_go_on_while_the_cluster_digs_itself_out() {
    let faults = "cut-writer-from-metadata,cut-replica-from-storage,empty-metadata";
    audit(&format!("--groups 40 --etcd --faults {faults}")).await;
}

#[tokio::test]
async fn one_client_cannot_stop_the_others() {
    let faults = "large-insert,large-update,drop-schema,long-computation,long-planning,\
                  never-read,temporary-objects";
    audit(&format!("--groups 40 --cache-mb 8 --neighbour-percent 5 --faults {faults}")).await;
}

#[tokio::test]
async fn commits_go_on_beside_a_client_that_hoards_memory_and_on_a_writer_of_last_resort() {
    let faults = "exhaust-memory,last-resort-writer,exhaust-memory";
    audit(&format!("--groups 40 --client-memory-mb 256 --faults {faults}")).await;
}

/// Power cuts need a FUSE file system, which many containers cannot mount.
fn power_cuts_if_possible() -> &'static str {
    let is_root = Path::new("/proc/self").metadata().unwrap().uid() == 0;
    if is_root && Path::new("/dev/fuse").exists() {
        return "--power-cuts";
    }
    // The test harness would hide what `eprintln!` prints, unless the test failed.
    let notice = "NOT CHECKED: the audit's power cuts need root and /dev/fuse, \
                  so its kills keep unsynced writes\n";
    std::io::stderr().write_all(notice.as_bytes()).unwrap();
    ""
}

#[tokio::test]
async fn promises_hold_where_one_rule_alone_keeps_them() {
    let faults = "strand-idle-writer,race-the-fence,tear-last-batches,lose-kept-batches,\
                  starve-learners,roll-back-unseen,outstay-failover,kill-everything";
    audit(&format!("--groups 40 --faults {faults} {}", power_cuts_if_possible())).await;
}

#[tokio::test]
async fn a_restore_to_any_moment_of_a_run_with_faults_has_what_clients_had_been_told() {
    let faults = "kill-writer,split-brain,lose-zone-and-node,tear-last-batches,switchover,\
                  interrupt-recovery,kill-everything";
    audit(&format!("--groups 40 --restores 12 --faults {faults}")).await;
}
