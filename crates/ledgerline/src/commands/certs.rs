//! `ledgerline certs`: issuing and revoking certificates, and saying what to do with the files.

use std::path::{Path, PathBuf};

use crate::config::certificates::issue::Life;
use crate::config::secrets;

/// Checks a machine's name, which becomes that of a directory.
pub fn machine_name(name: &str) -> Result<String, &'static str> {
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    if name.is_empty() || name.starts_with('.') || !name.chars().all(is_allowed) {
        return Err("use letters, digits, dashes, underscores and dots, with no dot first");
    }
    Ok(name.to_owned())
}

pub fn issue(
    folder: &Path,
    machine: Option<&str>,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<()> {
    let expires = if let Some(machine) = machine {
        let out = folder.join("machines").join(machine);
        let expires = secrets::create_for_machine(folder, &out, hosts, life)?;
        println!(
            "Wrote {}. Install its node.pem and node.key on that machine alone.",
            out.display()
        );
        expires
    } else {
        let expires = secrets::create(folder, hosts, life)?;
        println!(
            "Wrote {}. Nodes need all of it but ca.key and machines/; clients need only ca.pem.",
            folder.display()
        );
        expires
    };
    match expires {
        Some(end) => {
            println!("node.pem expires at {end}. Before then, run this again and copy node.* out.")
        }
        None => println!("node.pem never expires; --valid-for would give it an end."),
    }
    Ok(())
}

pub fn issue_for_gateway(
    folder: &Path,
    name: &str,
    hosts: &[String],
    life: Option<Life>,
) -> anyhow::Result<()> {
    let out = secrets::gateway_directory(folder, name);
    let expires = secrets::create_for_gateway(folder, &out, hosts, life)?;
    println!(
        "Wrote {}. Copy it to that gateway's machine, and give it to --secrets.",
        out.display()
    );
    match expires {
        Some(end) => {
            println!("gateway.pem expires at {end}. Before then, run this and copy it again.")
        }
        None => println!("gateway.pem never expires; --valid-for would give it an end."),
    }
    Ok(())
}

pub fn revoke(folder: &Path, files: &[PathBuf]) -> anyhow::Result<()> {
    let revoked = secrets::revoke(folder, files)?;
    for name in revoked.names {
        println!("Revoked {name}.");
    }
    let count = revoked.total;
    println!("Certificates revoked in {}: {count}.", folder.join("revoked.crl").display());
    println!(
        "Install that file for every node, etcd member and operator. Then turn on the two CRL_FILE \
         settings of etcd.env, and restart etcd's members in turn."
    );
    Ok(())
}
