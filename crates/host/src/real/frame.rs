//! A frame is a message's length and CRC32C, little-endian, and then the message.

use std::io;

use bytes::Bytes;

use crate::MAX_MESSAGE_BYTES;

pub(super) const HEADER_BYTES: usize = 8;

pub(super) fn header(message: &[u8]) -> [u8; HEADER_BYTES] {
    let length = message.len() as u32;
    (u64::from(length) | u64::from(checksum(message)) << 32).to_le_bytes()
}

/// Seeded, so that a run of zeros is not a run of valid empty frames.
fn checksum(message: &[u8]) -> u32 {
    crc32c::crc32c_append(!(message.len() as u32), message)
}

/// Cuts a byte stream into messages. Each gets an allocation of exactly its size, so that keeping
/// one does not pin its neighbours, and an idle link holds no buffer at all.
#[derive(Default)]
pub(super) struct Splitter {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    body: Vec<u8>,
}

impl Splitter {
    pub(super) fn feed(&mut self, mut bytes: &[u8], messages: &mut Vec<Bytes>) -> io::Result<()> {
        loop {
            let (part, rest) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header_filled));
            self.header[self.header_filled..][..part.len()].copy_from_slice(part);
            self.header_filled += part.len();
            if self.header_filled < HEADER_BYTES {
                return Ok(());
            }
            let length = u64::from_le_bytes(self.header) as u32 as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(damaged(format!("a frame of {length} bytes is over the limit")));
            }
            let missing = length - self.body.len();
            let (part, rest) = rest.split_at(rest.len().min(missing));
            self.body.reserve_exact(missing);
            self.body.extend_from_slice(part);
            if self.body.len() < length {
                return Ok(());
            }
            if header(&self.body) != self.header {
                return Err(damaged("a frame's checksum is wrong".to_owned()));
            }
            messages.push(std::mem::take(&mut self.body).into());
            self.header_filled = 0;
            bytes = rest;
        }
    }
}

fn damaged(what: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stream(messages: &[&[u8]]) -> Vec<u8> {
        messages.iter().flat_map(|message| [&header(message)[..], message].concat()).collect()
    }

    #[test]
    fn messages_survive_any_split_of_the_stream() {
        let sent: [&[u8]; 3] = [b"first", b"", b"the third message"];
        for step in 1..50 {
            let mut splitter = Splitter::default();
            let mut received = Vec::new();
            for part in stream(&sent).chunks(step) {
                splitter.feed(part, &mut received).unwrap();
            }
            assert_eq!(received, sent);
        }
    }

    #[test]
    fn a_flipped_bit_never_yields_a_message() {
        let good = stream(&[b"a payment"]);
        for bit in 0..good.len() * 8 {
            let mut bad = good.clone();
            let mut received = Vec::new();
            bad[bit / 8] ^= 1 << (bit % 8);
            Splitter::default().feed(&bad, &mut received).ok();
            assert!(received.is_empty());
        }
    }
}
