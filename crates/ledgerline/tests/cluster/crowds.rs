//! However many clients compute at once, only a few threads compete with those that carry the log.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::task::JoinSet;

use ledgerline_testbed::{Cluster, query, until};

const CROWD: usize = 64;

/// How many of a process's threads for SQL want a core, at the usual priority.
fn competing_threads(pid: i32) -> usize {
    const NICENESS: usize = 16;
    let stat = |path| std::fs::read_to_string(path).unwrap_or_default();
    let fields = |stat: &str| -> Vec<String> {
        let fields = stat.split_once(") ").map_or("", |(_, fields)| fields);
        fields.split(' ').map(str::to_owned).collect()
    };
    let usual = fields(&stat(format!("/proc/{pid}/stat").into())).swap_remove(NICENESS);
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let stats = threads.map(|it| stat(it.path().join("stat"))).filter(|it| it.contains("(sql"));
    let is_usual = |it: &[String]| it[NICENESS] == usual && usual != "19";
    stats.map(|it| fields(&it)).filter(|it| it[0] == "R" && is_usual(it)).count()
}

/// Keeps a process to two cores. Its crowd then outnumbers them on any machine, and leaves the others to
/// the tests that run beside this one.
fn confine(pid: i32) {
    let allowed = sched_getaffinity(None).unwrap();
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut chosen = CpuSet::new();
    let first = pid as usize % allowed.count() as usize;
    cores.cycle().skip(first).take(2).for_each(|core| chosen.set(core));
    // A thread may start another before it is confined.
    loop {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let ids = threads.map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        let free = ids.filter(|&id| sched_getaffinity(id).is_ok_and(|cores| cores != chosen));
        if free.filter(|&id| sched_setaffinity(id, &chosen).is_ok()).count() == 0 {
            return;
        }
    }
}

/// Runs `endless` on many connections. Another one must still commit, and a cancel must end them all.
async fn survives_a_crowd_of(endless: &'static str) {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    let pid = cluster.status().await.writer().pid.unwrap();
    confine(pid);
    let admin = cluster.writer().await;
    let mut crowd = JoinSet::new();
    for _ in 0..CROWD {
        let client = cluster.writer().await;
        crowd.spawn(async move { query(&client, endless).await });
    }
    let others = "FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
    let all_run = async || {
        let active = query(&admin, &format!("SELECT count(*) {others}")).await.unwrap();
        (active == CROWD.to_string()).then_some(())
    };
    until("all of them run", all_run).await;
    let mut calm_looks = 0;
    let few_compete = async || {
        calm_looks = if competing_threads(pid) < CROWD / 2 { calm_looks + 1 } else { 0 };
        (calm_looks == 10).then_some(())
    };
    until("few of them compete for the cores", few_compete).await;
    query(&admin, "CREATE TABLE t AS SELECT 1").await.unwrap();

    query(&admin, &format!("SELECT pg_cancel_backend(pid) {others}")).await.unwrap();
    for outcome in crowd.join_all().await {
        assert_eq!(outcome.unwrap_err().code().unwrap().code(), "57014");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_that_do_not_yield_take_turns() {
    survives_a_crowd_of(
        "SELECT count(*) FROM generate_series(1, 1000000) g
         WHERE repeat('a', 100000) || g LIKE '%' || repeat('a_', 3000) || 'b%'",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_searches_of_regular_expressions_give_way() {
    survives_a_crowd_of(
        "SELECT count(*) FROM generate_series(1, 1000000) g,
            (SELECT string_agg(md5(n::text), '') AS text FROM generate_series(1, 6000) n) made
         WHERE text || g ~ '[0-7][0-9a-f]{200}[0-7][0-9a-f]{200}[^0-9a-f]'",
    )
    .await;
}
