//! Servers that are started for a campaign, and stopped and deleted when they are dropped.

use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// How many ports, from the one that it is given, a cluster may use.
pub const CLUSTER_PORTS: u16 = 19;
/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65_534;

pub struct Server {
    pub dsn: String,
    stop: Command,
    _folder: TempDir,
}

impl Server {
    /// The smallest cluster that `binary` can make.
    pub fn ledgerline(binary: &Path, within: &Path, port: u16) -> Result<Server> {
        let folder = TempDir::with_prefix_in("schedules-", within)?;
        let command = |verb: &str| {
            let mut command = Command::new(binary);
            command.arg(verb).arg("--dir").arg(folder.path().join("cluster"));
            command
        };
        let flags = "--detach --no-tls --storage-nodes 6 --groups 1 --replicas 0 --threads 1 \
                     --cache-mb 64 --journal-mb 16 --port";
        let (mut up, mut status, stop) = (command("up"), command("status"), command("down"));
        let mut server = Server { dsn: String::new(), stop, _folder: folder };
        output(up.args(flags.split_whitespace()).arg(port.to_string()))?;
        let status: serde_json::Value = serde_json::from_str(&output(status.arg("--json"))?)?;
        server.dsn = status["dsn"].as_str().context("the status has no DSN")?.to_owned();
        Ok(server)
    }

    pub fn postgres(within: &Path, port: u16) -> Result<Server> {
        let folder = TempDir::with_prefix_in("schedules-", within)?;
        let is_root = rustix::process::geteuid().is_root();
        if is_root {
            chown(folder.path(), Some(NOBODY), Some(NOBODY))?;
        }
        let command = |name: &str| {
            let mut command = Command::new(postgres_programs().join(name));
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command.current_dir(folder.path()).args(["-D", "data"]);
            command
        };
        let (mut create, mut start, mut stop) =
            (command("initdb"), command("pg_ctl"), command("pg_ctl"));
        stop.args(["stop", "-m", "immediate"]);
        let dsn = format!("postgresql://ledgerline@127.0.0.1:{port}/postgres?sslmode=disable");
        let server = Server { dsn, stop, _folder: folder };
        output(create.args(["--no-sync", "--auth=trust", "--locale=C", "-U", "ledgerline"]))?;
        // Each schedule leaves dead rows in the catalogs, so they are vacuumed often.
        let options = format!(
            "-F -k '' -h 127.0.0.1 -p {port} -c jit=off -c deadlock_timeout=20ms \
             -c shared_buffers=16MB -c max_connections=20 -c max_wal_size=64MB -c wal_level=minimal \
             -c max_wal_senders=0 -c autovacuum_naptime=5s -c log_min_messages=panic"
        );
        output(start.args(["start", "-l", "log", "-o", &options]))?;
        Ok(server)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(error) = output(&mut self.stop) {
            eprintln!("{error:#}");
        }
    }
}

fn output(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("{command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Debian keeps the server's programs off the path.
fn postgres_programs() -> PathBuf {
    let debian = Path::new("/usr/lib/postgresql/15/bin");
    if debian.exists() { debian.into() } else { PathBuf::new() }
}
