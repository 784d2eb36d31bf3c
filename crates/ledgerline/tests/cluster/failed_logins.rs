//! The lines that failed logins leave.

use ledgerline_testbed::{Cluster, http, query, run, until};
use rand::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

#[tokio::test(flavor = "multi_thread")]
async fn each_failed_login_leaves_one_line_with_no_password_and_no_forged_text() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    let roles = "CREATE ROLE clerk LOGIN PASSWORD 'hunter2'; CREATE ROLE staff PASSWORD 'hunter2';
                 CREATE ROLE \"x\nforged\" LOGIN PASSWORD 'hunter2'";
    query(&cluster.writer().await, roles).await.unwrap();
    let lines = || {
        let log = cluster.log("db-1");
        assert!(!log.contains("hunter") && !log.contains("\nforged"), "{log}");
        let failed =
            log.lines().filter(|line| line.contains("a login failed peer=127.0.0.1 port="));
        // The tools that started the cluster may have come too early.
        Vec::from_iter(failed.filter(|line| !line.contains("57P03")).map(str::to_owned))
    };
    let cases = [
        ("user=clerk password=hunter2", None),
        ("user=clerk", None),
        ("user=clerk password=hunter3", Some(r#"user="clerk" state="28P01" reason="the password"#)),
        ("user='x\nforged' password=hunter3", Some(r#"user="x\nforged" state="28P01""#)),
        ("user=hunter2 password=clerk", Some("there is no such role")),
        ("user=staff password=hunter2", Some(r#"user="staff" state="28000""#)),
        ("user=clerk password=hunter2 dbname=hunter2", Some("there is no such database")),
        ("user=clerk password=hunter2 options='-c work_mem=hunter2'", Some(r#"state="22023""#)),
        ("user=clerk password=hunter2 options=hunter2", Some(r#"state="42601""#)),
    ];
    let (mut random, port) = (StdRng::seed_from_u64(1), cluster.site.first_port);
    let mut count = lines().len();
    for (options, expected) in cases.iter().cycle().take(4 * cases.len()) {
        let mode = ["disable", "require"].choose(&mut random).unwrap();
        let dsn = format!("host=127.0.0.1 port={port} dbname=ledgerline sslmode={mode} {options}");
        run(Command::new("psql").env_remove("PGPASSWORD").args(["-Xwc", "", &dsn])).await;
        let Some(expected) = expected else { continue };
        let line = until("the line is written", async || lines().get(count).cloned()).await;
        assert!(line.contains(expected), "{dsn}: {line}");
        count += 1;
    }

    // Neither a health check nor a cancel request is a login, but a broken handshake is.
    let cancel = b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\0\0\0\0\0";
    for bytes in [&b""[..], cancel, b"\x16hunter2"] {
        let mut socket = tokio::net::TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        socket.write_all(bytes).await.unwrap();
    }
    let line = until("the line is written", async || lines().get(count).cloned()).await;
    assert!(line.contains("TLS could not be set up"), "{line}");
    assert_eq!(lines().len(), count + 1);

    // The console is asked without a token, with its own, and with a wrong one.
    let api = format!("{}api/status", cluster.status().await.writer().http);
    assert_eq!(http(&api, &[]).await.0, 401);
    for (token, code) in [(&*cluster.secret("console-token"), 200), ("hunter2", 401)] {
        assert_eq!(http(&api, &["-H", &format!("Authorization: Bearer {token}")]).await.0, code);
    }
    let line = until("the line is written", async || lines().get(count + 1).cloned()).await;
    assert!(line.contains("the console's token is wrong"), "{line}");
    assert_eq!(lines().len(), count + 2);
}
