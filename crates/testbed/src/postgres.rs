//! A real PostgreSQL server, whose answers are the right ones.

use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::connect;
use crate::program::{succeed, until};
use crate::site::Site;

/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65_534;
/// The first of a site's spare ports that etcd leaves free.
const SPARE_PORT: u16 = 6;

pub struct Postgres {
    /// Its one database has the name and the superuser of a Ledgerline cluster's.
    pub dsn: String,
    command: Command,
    server: Child,
    folder: TempDir,
}

impl Postgres {
    /// Text sorts by bytes and the time zone is UTC, as in Ledgerline.
    pub async fn start(site: &Site) -> Self {
        Self::start_with(site, &[]).await
    }

    /// Each of `settings` reads `name=value`.
    pub async fn start_with(site: &Site, settings: &[&str]) -> Self {
        Self::start_knowing(site, settings, &[]).await
    }

    /// Its databases can also have glibc's UTF-8 locales of these `languages`, such as `en_US`.
    pub async fn start_knowing(site: &Site, settings: &[&str], languages: &[&str]) -> Self {
        let folder = TempDir::with_prefix("ledgerline-postgres-").unwrap();
        if geteuid().is_root() {
            chown(folder.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        }
        for language in languages {
            let compiled = folder.path().join(format!("{language}.UTF-8"));
            succeed(Command::new("localedef").args(["-f", "UTF-8", "-i", language]).arg(compiled))
                .await;
        }
        let program = |name: &str| {
            let mut command = Command::new(programs().join(name));
            if geteuid().is_root() {
                command.uid(NOBODY).gid(NOBODY);
            }
            command.envs((!languages.is_empty()).then(|| ("LOCPATH", folder.path())));
            command.current_dir(folder.path()).args(["-D", "data"]).env("TZ", "UTC");
            command
        };
        let flags = ["--no-sync", "--auth=trust", "--locale=C", "-E", "UTF8", "-U", "ledgerline"];
        succeed(program("initdb").args(flags)).await;
        let port = site.spare_port(SPARE_PORT).to_string();
        let mut command = program("postgres");
        command.args(["-F", "-k", "", "-h", "127.0.0.1", "-p", &port]).stderr(Stdio::null());
        command.args(["-c", "jit=off", "-c", "deadlock_timeout=50ms"]);
        command.args(settings.iter().flat_map(|setting| ["-c", setting]));
        let server = command.spawn().unwrap();

        let address = format!("postgresql://ledgerline@127.0.0.1:{port}");
        let postgres = Self { dsn: format!("{address}/ledgerline"), command, server, folder };
        let first = format!("{address}/postgres");
        let client = until("PostgreSQL starts", async || connect(&first).await.ok()).await;
        client.batch_execute("CREATE DATABASE ledgerline").await.unwrap();
        client.batch_execute("ALTER ROLE ledgerline NOREPLICATION NOBYPASSRLS").await.unwrap();
        postgres
    }

    /// Stops it with no checkpoint, and returns once it has recovered.
    pub async fn crash_and_restart(&mut self) {
        self.restart_after("true").await;
    }

    /// Keeps a copy of its disk, with its slots, as a crash leaves it.
    pub async fn back_up(&mut self) {
        self.restart_after("cp -a data copy").await;
    }

    /// Goes back to that copy.
    pub async fn put_back(&mut self) {
        self.restart_after("rm -r data && mv copy data").await;
    }

    /// Takes it to a new timeline, as a standby that has all of its log.
    pub async fn promote(&mut self) {
        self.restart_after("cp -a data/PG_VERSION data/standby.signal").await;
        let client = connect(&self.dsn).await.unwrap();
        assert!(client.query_one("SELECT pg_promote()", &[]).await.unwrap().get::<_, bool>(0));
    }

    /// Runs a shell's `script` in its folder between a crash and the recovery.
    async fn restart_after(&mut self, script: &str) {
        self.crash();
        self.server.wait().await.unwrap();
        succeed(Command::new("sh").args(["-c", script]).current_dir(self.folder.path())).await;
        self.server = self.command.spawn().unwrap();
        until("PostgreSQL recovers", async || connect(&self.dsn).await.ok()).await;
    }

    fn crash(&self) {
        if let Some(pid) = self.server.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::QUIT).ok();
        }
    }

    /// Returns how to connect to it.
    pub async fn create_database(&self, name: &str) -> String {
        self.create_database_with(name, "").await
    }

    /// `options` are those of `CREATE DATABASE`.
    pub async fn create_database_with(&self, name: &str, options: &str) -> String {
        let client = connect(&self.dsn).await.unwrap();
        client.batch_execute(&format!("CREATE DATABASE {name} {options}")).await.unwrap();
        format!("{}/{name}", self.dsn.rsplit_once('/').unwrap().0)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}

/// Debian keeps the server's programs off the path, in a folder for each version. `PGBIN` names another.
fn programs() -> PathBuf {
    if let Some(folder) = std::env::var_os("PGBIN") {
        return folder.into();
    }
    let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let installed = versions.map(|version| version.path().join("bin"));
    installed.filter(|bin| bin.join("initdb").exists()).min().unwrap_or(Path::new("").into())
}
