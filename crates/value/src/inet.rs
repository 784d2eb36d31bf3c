//! `inet`: a host's address, and how many of its bits name its network.

use std::cmp::Ordering;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use crate::wire::bad_syntax;
use crate::{Result, SqlError, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inet {
    pub(crate) address: IpAddr,
    pub(crate) bits: u8,
}

/// The numbers that PostgreSQL's binary form gives to IPv4 and IPv6.
const FAMILIES: [u8; 2] = [2, 3];

impl From<IpAddr> for Inet {
    fn from(address: IpAddr) -> Inet {
        Inet { address, bits: if address.is_ipv4() { 32 } else { 128 } }
    }
}

impl Inet {
    fn new(address: IpAddr, bits: u8) -> Option<Inet> {
        (bits <= Inet::from(address).bits).then_some(Inet { address, bits })
    }

    pub(crate) fn parse(text: &str) -> Result<Inet> {
        let (host, bits) = text.split_once('/').unzip();
        let host = host.unwrap_or(text);
        let Ok(address) = host.parse() else {
            let octets: Option<Vec<u8>> = host.split('.').map(|part| part.parse().ok()).collect();
            return Err(match octets {
                Some(octets) if octets.len() == 4 || bits.is_some() && octets.len() < 4 => {
                    SqlError::unsupported("an address that is shortened or padded")
                }
                _ => bad_syntax(Type::Inet, text),
            });
        };
        let Some(bits) = bits else { return Ok(Inet::from(address)) };
        let bits = bits.parse().ok().filter(|_| !bits.starts_with('+'));
        bits.and_then(|bits| Inet::new(address, bits)).ok_or_else(|| bad_syntax(Type::Inet, text))
    }

    /// Encodes the address in the form that both rows and clients have.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        match self.address {
            IpAddr::V4(it) => [&[FAMILIES[0], self.bits, 0, 4][..], &it.octets()].concat(),
            IpAddr::V6(it) => [&[FAMILIES[1], self.bits, 0, 16][..], &it.octets()].concat(),
        }
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Inet> {
        let (&[family, bits, _, length], octets) = bytes.split_first_chunk()?;
        let address = match length {
            4 if family == FAMILIES[0] => IpAddr::from(<[u8; 4]>::try_from(octets).ok()?),
            16 if family == FAMILIES[1] => IpAddr::from(<[u8; 16]>::try_from(octets).ok()?),
            _ => return None,
        };
        Inet::new(address, bits)
    }

    /// Returns the address's first bits, at the top of a word.
    fn prefix(self, bits: u8) -> u128 {
        let all = match self.address {
            IpAddr::V4(it) => u128::from(it.to_bits()) << 96,
            IpAddr::V6(it) => it.to_bits(),
        };
        all & !u128::MAX.checked_shr(bits.into()).unwrap_or(0)
    }

    /// Bytes that sort as addresses do: by family, then network, then host.
    pub(crate) fn sort_key(self) -> [u8; 34] {
        let mut key = [u8::from(self.address.is_ipv6()); 34];
        key[1..17].copy_from_slice(&self.prefix(self.bits).to_be_bytes());
        key[17] = self.bits;
        key[18..].copy_from_slice(&self.prefix(128).to_be_bytes());
        key
    }

    /// Compares two networks by inclusion. It gives `Less` if this one lies within the other, and
    /// `None` if neither has the other.
    pub(crate) fn nesting(self, other: Inet) -> Option<Ordering> {
        let shared = self.bits.min(other.bits);
        let overlap = self.address.is_ipv4() == other.address.is_ipv4()
            && self.prefix(shared) == other.prefix(shared);
        overlap.then(|| other.bits.cmp(&self.bits))
    }

    pub(crate) fn host(self) -> String {
        match self.address {
            IpAddr::V6(it) if (1 << 16..1 << 32).contains(&it.to_bits()) => {
                format!("::{}", Ipv4Addr::from_bits(it.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }
}

/// The alternate form gives the length even of a single host.
impl fmt::Display for Inet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.host())?;
        if f.alternate() || *self != Inet::from(self.address) {
            write!(f, "/{}", self.bits)
        } else {
            Ok(())
        }
    }
}
