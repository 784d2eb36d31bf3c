//! Running programs, and waiting for conditions.

use std::io;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use tokio::process::Command;

/// Only a hang takes this long, even on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(180);
/// Every `ledgerline` that the testbed runs is given these, in place of any of the user's own.
pub(crate) const ENVIRONMENT: [(&str, &str); 4] = [
    ("AWS_ACCESS_KEY_ID", "testbed"),
    ("AWS_SECRET_ACCESS_KEY", "not-a-secret"),
    ("AWS_REGION", "us-east-1"),
    ("NO_PROXY", "127.0.0.1"),
];

static BINARY: OnceLock<PathBuf> = OnceLock::new();

/// Chooses the `ledgerline` binary under test. Call it before anything is started.
pub fn use_binary(path: PathBuf) {
    BINARY.set(path).expect("the binary was already chosen");
}

/// The binary under test. By default it is the one that Cargo built along with this program or test.
pub(crate) fn binary() -> &'static PathBuf {
    BINARY.get_or_init(|| {
        let program = std::env::current_exe().expect("Linux knows a process's program");
        // A test's program lies one folder further down, in `deps`.
        let folders = program.ancestors().skip(1).take(2);
        let built = folders.map(|folder| folder.join("ledgerline")).find(|path| path.is_file());
        built.expect("there is no `ledgerline` beside this program; build it, or give --binary")
    })
}

/// Polls until `condition` gives something, and fails the test if it never does.
pub async fn until<T>(what: &str, mut condition: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = condition().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Runs a program to its end.
pub async fn run(command: &mut Command) -> Output {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(PATIENCE, output).await;
    output
        .unwrap_or_else(|_| panic!("{command:?} hangs"))
        .unwrap_or_else(|error| panic!("{command:?}: {error}"))
}

/// Runs a program that must succeed, and returns what it printed.
pub async fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = run(command).await;
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout.into_owned()
}

/// Runs a program that must fail with one line, and returns that line.
pub async fn complaint(command: &mut Command) -> String {
    let output = run(command).await;
    let text = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(!output.status.success() && text.lines().count() == 1, "{command:?} said:\n{text}");
    text
}

/// The binary, with arguments that are separated by spaces.
pub fn ledgerline(arguments: &str) -> Command {
    let mut command = Command::new(binary());
    command.args(arguments.split_whitespace()).envs(ENVIRONMENT);
    command
}

/// Runs a program for as long as it takes, and makes an error of its failure.
pub(crate) async fn try_run(command: &mut Command) -> io::Result<()> {
    let output = command.output().await?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(format!("{command:?}: {}", String::from_utf8_lossy(&output.stderr))))
}
