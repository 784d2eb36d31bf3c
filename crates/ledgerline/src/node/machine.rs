//! The ids of the machine that a storage node runs on (R16). They come from local files alone.

use std::path::{Path, PathBuf};

use ledgerline_protocol::trust::name::MachineId;

use crate::config::{Cluster, Role};

/// For a container, whose own ids are missing, or change when it is made anew.
const VARIABLE: &str = "LEDGERLINE_MACHINE_ID";
/// Only root can read this, so the shipped unit hands it over as a credential.
const HARDWARE: &str = "/sys/class/dmi/id/product_uuid";
const CREDENTIAL: &str = "product_uuid";
const SYSTEM: &str = "/etc/machine-id";

/// A cluster that reaches its own store over loopback takes the store wherever it is moved or copied.
pub fn holds_whole_cluster(cluster: &Cluster) -> bool {
    cluster.with_role(Role::Meta).any(|it| it.advertised().is_loopback())
}

pub fn id(cluster: &Cluster) -> MachineId {
    let given = std::env::var_os(VARIABLE).filter(|it| !it.is_empty());
    let given = given.map(|it| digest(it.as_encoded_bytes()));
    if holds_whole_cluster(cluster) {
        return MachineId { given, ..MachineId::default() };
    }
    let credentials = std::env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from);
    let handed_over = credentials.and_then(|it| read(&it.join(CREDENTIAL)));
    let hardware = handed_over.or_else(|| read(Path::new(HARDWARE)));
    let id = MachineId { given, hardware, system: read(Path::new(SYSTEM)) };
    if id == MachineId::default() {
        tracing::warn!(
            "this machine shows no id, so a clone of it can take this node's name; set {VARIABLE}"
        );
    }
    id
}

fn read(file: &Path) -> Option<u64> {
    parse(&std::fs::read_to_string(file).ok()?)
}

/// Both files hold 128 bits in hexadecimal. Kernels differ in its case, and an image may hold a placeholder.
fn parse(text: &str) -> Option<u64> {
    let digits = text.trim().replace('-', "");
    let id = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32)?;
    (id != 0 && id != u128::MAX).then(|| digest(&id.to_be_bytes()))
}

/// FNV-1a. The result is stored, so it must be the same in every build.
fn digest(bytes: &[u8]) -> u64 {
    let mix = |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, mix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_one_digest_however_it_is_spelt_and_a_placeholder_has_none() {
        let id = parse("ec2a1b2c-0d3e-4f50-8a6b-7c8d9e0f1a2b\n");
        assert!(id.is_some());
        assert_eq!(parse("EC2A1B2C0D3E4F508A6B7C8D9E0F1A2B"), id);
        assert_ne!(parse("ec2a1b2c0d3e4f508a6b7c8d9e0f1a2c"), id);
        for placeholder in ["", "uninitialized\n", "none", &"0".repeat(32), &"f".repeat(32)] {
            assert_eq!(parse(placeholder), None, "{placeholder}");
        }
        assert_eq!(digest(b"foobar"), 0x8594_4171_f739_67e8);
    }
}
