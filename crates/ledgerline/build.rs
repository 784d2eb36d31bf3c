//! Finds the commit that `--version` names.

use std::env;
use std::path::Path;
use std::process::Command;

/// Names the commit where neither git nor an export can, as in a container's build.
const VARIABLE: &str = "LEDGERLINE_COMMIT";
/// `git archive` replaces the placeholder in this file.
const EXPORTED: &str = include_str!("exported-commit");
/// What the program is built from.
const SOURCES: [&str; 4] = ["..", "../../workloads", "../../Cargo.toml", "../../Cargo.lock"];

fn main() {
    println!("cargo::rerun-if-env-changed={VARIABLE}");
    let commit = (env::var(VARIABLE).ok().filter(|given| !given.is_empty()))
        .or_else(|| (!EXPORTED.starts_with('$')).then(|| EXPORTED.trim().to_owned()))
        .or_else(|| {
            if is_release() { checked_out() } else { Some("none: not a release build".into()) }
        });
    println!("cargo::rustc-env=BUILT_FROM_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

/// Other builds do not ask git, or every commit would compile this crate and all its tests again.
/// `PROFILE` cannot tell, since it says `release` for the profiles that inherit from that too.
fn is_release() -> bool {
    // The folder is PROFILE/build/CRATE/out.
    let out = env::var("OUT_DIR").unwrap_or_default();
    Path::new(&out).ancestors().nth(3).is_some_and(|profile| profile.ends_with("release"))
}

fn checked_out() -> Option<String> {
    // Sources that were unpacked inside some other repository are not of its commit.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    let head = git(&["rev-parse", "--git-path", "HEAD", "--git-path", "logs/HEAD"])?;
    // Cargo takes a missing file for one that has always just changed.
    for path in head.lines().chain(SOURCES).filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
    let changes =
        git(&[&["status", "--porcelain", "--untracked-files=no", "--"], &SOURCES[..]].concat())?;
    Some(git(&["rev-parse", "HEAD"])? + if changes.is_empty() { "" } else { "-modified" })
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--no-optional-locks").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
