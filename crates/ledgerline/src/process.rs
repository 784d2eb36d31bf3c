//! The processes of a local cluster, which outlive the command that started them.

mod home;

use std::fs;
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

pub use self::home::Home;
use crate::config::LOCAL_FILE;

/// The kernel's flag for a task that has begun to exit.
const PF_EXITING: u64 = 4;
/// Set for a node that is to wait for a byte on its input, which says that its process is on record.
const AWAIT_RECORD: &str = "LEDGERLINE_AWAIT_RECORD";

/// A process id with its start time, so that another process that reuses the id is left alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Process {
    pub pid: u32,
    started: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// The process is running, or is paused.
    Running,
    /// The process is ending, but may still hold its ports and its folder.
    Dying,
    Gone,
}

struct Stat {
    started: u64,
    state: State,
}

fn stat(pid: u32) -> Option<Stat> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name in parentheses is field 2, and may hold spaces.
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
    let (zombie, flags, threads) = (matches!(fields[0], "Z" | "X"), number(9)?, number(20)?);
    let killed = number(31)? >> (Signal::KILL.as_raw() - 1) & 1 == 1;
    let state = match zombie || killed || flags & PF_EXITING != 0 {
        true if zombie && threads <= 1 => State::Gone,
        true => State::Dying,
        false => State::Running,
    };
    Some(Stat { started: number(22)?, state })
}

fn pid_file(dir: &Path, name: &str) -> PathBuf {
    dir.join("run").join(format!("{name}.pid"))
}

/// Apart from the id, so that `kill $(cat NAME.pid)` signals nothing else. Its second line is the [`Home`].
fn start_time_file(dir: &Path, name: &str) -> PathBuf {
    dir.join("run").join(format!("{name}.started"))
}

pub fn log_file(dir: &Path, name: &str) -> PathBuf {
    dir.join("logs").join(format!("{name}.log"))
}

impl Process {
    pub fn spawn(dir: &Path, name: &str) -> anyhow::Result<Self> {
        fs::create_dir_all(dir.join("run"))?;
        fs::create_dir_all(dir.join("logs"))?;
        let log = fs::OpenOptions::new().create(true).append(true).open(log_file(dir, name))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", name, "--config"]).arg(std::path::absolute(dir.join(LOCAL_FILE))?);
        let (input, mut go_ahead) = std::io::pipe()?;
        command.env(AWAIT_RECORD, "1").stdin(input);
        let home = serde_json::to_string(&Home::of(dir)?)?;
        command.env(home::VARIABLE, &home);
        // In a group of its own, so that Ctrl-C reaches only the command that started it.
        command.stdout(Stdio::null()).stderr(log).process_group(0);
        let mut child =
            tokio::process::Command::from(command).spawn().context("cannot start a node")?;
        let pid = child.id().context("a new process has an id")?;
        let started = stat(pid).map_or(0, |stat| stat.started);
        fs::write(start_time_file(dir, name), format!("{started}\n{home}\n"))?;
        fs::write(pid_file(dir, name), format!("{pid}\n"))?;
        // This fails only if the node has ended already, which our caller watches for.
        go_ahead.write_all(b"\n").ok();
        tokio::spawn(async move { child.wait().await });
        Ok(Self { pid, started })
    }

    /// The process last started for a node, unless it is gone, or `dir` is a copy of its folder.
    pub fn find(dir: &Path, name: &str) -> Option<Self> {
        let (process, home) = Self::recorded(dir, name)?;
        home.is_none_or(|home| home.is(dir)).then_some(process)
    }

    /// The folder that `dir` was copied from, if the node's process of that time is not gone.
    pub fn other_home(dir: &Path, name: &str) -> Option<String> {
        Self::recorded(dir, name)?.1.filter(|home| !home.is(dir)).map(|home| home.path)
    }

    fn recorded(dir: &Path, name: &str) -> Option<(Self, Option<Home>)> {
        let pid = fs::read_to_string(pid_file(dir, name)).ok()?.trim().parse().ok()?;
        let text = fs::read_to_string(start_time_file(dir, name)).ok()?;
        let (started, home) = text.split_once('\n')?;
        let process = Self { pid, started: started.parse().ok()? };
        // An older build wrote no home.
        let home = serde_json::from_str(home).ok();
        (process.state() != State::Gone).then_some((process, home))
    }

    pub fn running(dir: &Path, name: &str) -> Option<Self> {
        Self::find(dir, name).filter(|process| process.state() == State::Running)
    }

    pub fn state(self) -> State {
        stat(self.pid)
            .filter(|stat| stat.started == self.started)
            .map_or(State::Gone, |it| it.state)
    }

    pub fn signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.state() != State::Gone) {
            // It can fail only if the process has just ended.
            kill_process(pid, signal).ok();
        }
    }
}

/// Holds a new node back until [`Process::spawn`] has recorded it. If that command were killed first, the
/// node would keep its ports and its folder, and no later command could find it.
pub fn await_record() -> anyhow::Result<()> {
    if std::env::var_os(AWAIT_RECORD).is_none() {
        return Ok(());
    }
    let word = std::io::stdin().read_exact(&mut [0]);
    word.context("the command that started this node did not record it")
}

/// Returns why a node stopped, as far as its log says.
pub fn exit_reason(dir: &Path, name: &str) -> String {
    let log = fs::read(log_file(dir, name)).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let line = log.lines().last().unwrap_or("its log is empty");
    format!("{name} stopped: {}", line.trim_start_matches("error: "))
}
