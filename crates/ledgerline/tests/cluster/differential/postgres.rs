//! A real PostgreSQL server, to say what the right answers are.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tempfile::TempDir;

/// In the C locale and UTC. It listens only on a socket in its own folder, so it needs no port.
pub struct Postgres {
    folder: TempDir,
}

impl Postgres {
    pub fn start() -> Postgres {
        let server = Postgres { folder: TempDir::new().expect("a temporary folder") };
        if is_root() {
            std::os::unix::fs::chown(server.folder.path(), Some(NOBODY), Some(NOBODY))
                .expect("a folder to give away");
        }
        let settings = format!(
            "-k {} -c listen_addresses= -c timezone=UTC -c fsync=off -c jit=off -c deadlock_timeout=50ms",
            server.folder.path().display()
        );
        assert!(server.run(
            "initdb",
            &["--locale=C", "--encoding=UTF8", "--auth=trust", "--username=postgres", "--no-sync"]
        ));
        assert!(server.run("pg_ctl", &["start", "--wait", "--log=/dev/null", "-o", &settings]));
        server
    }

    pub fn address(&self) -> String {
        format!("host={} user=postgres", self.folder.path().display())
    }

    fn run(&self, program: &str, args: &[&str]) -> bool {
        let mut command = Command::new(programs().join(program));
        command
            .args(args)
            .env("PGDATA", self.folder.path().join("data"))
            .current_dir(&self.folder)
            .stdout(Stdio::null());
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.status().is_ok_and(|status| status.success())
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.run("pg_ctl", &["stop", "--mode=immediate"]);
    }
}

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

fn is_root() -> bool {
    std::fs::metadata("/proc/self").is_ok_and(|process| process.uid() == 0)
}

/// Version 15's if it is installed, since that is the one whose answers Ledgerline gives.
fn programs() -> PathBuf {
    let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let installed = versions
        .map(|version| version.path().join("bin"))
        .filter(|bin| bin.join("initdb").exists());
    installed
        .min_by_key(|bin| (!bin.ends_with("15/bin"), bin.clone()))
        .expect("PostgreSQL is installed; run scripts/setup.sh")
}
