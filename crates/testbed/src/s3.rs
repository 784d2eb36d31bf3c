//! A real S3 server, which checks signatures and keeps each object as a file.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::program::{ENVIRONMENT, until};
use crate::site::Site;

/// The first six are etcd's.
const SPARE_PORT: u16 = 6;

pub struct S3 {
    /// As `--archive` takes it.
    pub url: String,
    /// Where the objects under that URL are.
    pub folder: PathBuf,
    port: u16,
    command: Command,
    process: Option<Child>,
}

impl S3 {
    pub async fn start(site: &Site) -> Self {
        let (port, root, sidecar) =
            (site.spare_port(SPARE_PORT), site.path("s3"), site.path("sidecar"));
        for folder in [&root.join("backups"), &sidecar] {
            std::fs::create_dir_all(folder).unwrap();
        }
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/s3/versitygw");
        let mut command = Command::new(program);
        command.args(["--access", ENVIRONMENT[0].1, "--secret", ENVIRONMENT[1].1]);
        command.args(["--port", &format!("127.0.0.1:{port}"), "--quiet", "--keep-alive"]);
        command.args(["posix", "--sidecar"]).arg(sidecar).arg(&root);
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
        let url = format!("s3://backups/ledger?endpoint=http://127.0.0.1:{port}");
        let mut s3 =
            Self { url, folder: root.join("backups/ledger"), port, command, process: None };
        s3.revive().await;
        s3
    }

    /// `Signal::STOP` leaves requests unanswered, until `Signal::CONT`.
    pub fn signal(&self, signal: Signal) {
        let id = self.process.as_ref().and_then(Child::id).expect("it is not running");
        kill_process(Pid::from_raw(id as i32).unwrap(), signal).unwrap();
    }

    pub async fn kill(&mut self) {
        self.process.take().expect("it is not running").kill().await.unwrap();
    }

    pub async fn revive(&mut self) {
        let process = self.command.spawn();
        self.process = Some(process.expect("there is no S3 server; run scripts/setup.sh test"));
        let address = ("127.0.0.1", self.port);
        until("the S3 server listens", async || TcpStream::connect(address).await.ok()).await;
    }
}
