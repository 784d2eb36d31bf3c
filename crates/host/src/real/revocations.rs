//! The certificates that this process no longer trusts.
//!
//! A handshake checks a certificate once, and a link may then stay open for months. So each link also
//! waits here, and ends when a certificate of its handshake is revoked. The set only grows, so no list
//! that is damaged, older or missing can bring a certificate back.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::{fmt, io};

use tokio::sync::watch;
use x509_cert::der::Decode;
use x509_cert::serial_number::SerialNumber;

/// A certificate's serial number, by which revocation lists name it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(Vec<u8>);

impl Serial {
    pub fn of_certificate(der: &[u8]) -> io::Result<Self> {
        let certificate = x509_cert::Certificate::from_der(der)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(certificate.tbs_certificate().serial_number().into())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02X}"))
    }
}

impl FromStr for Serial {
    type Err = io::Error;

    fn from_str(text: &str) -> io::Result<Self> {
        let byte = |at: usize| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
        let bytes: Option<_> = (0..text.len().max(1)).step_by(2).map(byte).collect();
        bytes.map(Self).ok_or_else(|| io::Error::other("a serial number is not in hexadecimal"))
    }
}

impl From<&SerialNumber> for Serial {
    fn from(number: &SerialNumber) -> Self {
        Self(number.as_bytes().to_vec())
    }
}

/// Clones share one set.
#[derive(Clone, Default)]
pub struct Revocations(watch::Sender<BTreeSet<Serial>>);

impl Revocations {
    /// Revokes these too, and returns how many of them were not revoked yet.
    pub fn add(&self, serials: &BTreeSet<Serial>) -> usize {
        let mut added = 0;
        self.0.send_if_modified(|revoked| {
            added = serials.difference(revoked).count();
            revoked.extend(serials.iter().cloned());
            added > 0
        });
        added
    }

    pub fn contains(&self, serial: &Serial) -> bool {
        self.0.borrow().contains(serial)
    }

    pub fn count(&self) -> usize {
        self.0.borrow().len()
    }

    pub fn all(&self) -> BTreeSet<Serial> {
        self.0.borrow().clone()
    }

    /// Returns all that are revoked, once those are more than `count`.
    pub async fn until_more_than(&self, count: usize) -> BTreeSet<Serial> {
        let mut changes = self.0.subscribe();
        let has_more = |revoked: &BTreeSet<Serial>| revoked.len() > count;
        changes.wait_for(has_more).await.expect("this holds the sender").clone()
    }

    /// Returns once any of `serials` is revoked.
    pub async fn until_any(&self, serials: &[Serial]) {
        let mut changes = self.0.subscribe();
        let has_any =
            |revoked: &BTreeSet<Serial>| serials.iter().any(|serial| revoked.contains(serial));
        changes.wait_for(has_any).await.expect("this holds the sender");
    }
}
