//! An input is a list of edits to what a healthy cluster sends or stores. So every input starts
//! from bytes that are right for their moment, with the ids and positions that get past the door.

use ledgerline_log::varint;

#[derive(Clone, Copy, Debug)]
pub struct Edit {
    /// Which kind of message, or which file.
    pub subject: u8,
    /// Which of those.
    pub turn: u8,
    /// Only messages use this: for how many turns in a row.
    pub turns: u8,
    operation: u8,
    at: u16,
    value: [u8; 2],
}

impl Edit {
    pub fn list(input: &[u8]) -> Vec<Edit> {
        let edit = |&[subject, turn, turns, operation, a, b, c, d]: &[u8; 8]| Edit {
            subject,
            turn,
            turns,
            operation,
            at: u16::from_le_bytes([a, b]),
            value: [c, d],
        };
        input.as_chunks().0.iter().map(edit).collect()
    }

    /// Nearly every number on the wire and on disk is a varint, so most edits change one.
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        // Half of the edits go near one end, where the headers and indexes are.
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 9);
        let used = used.min(bytes.len());
        let near = usize::from(self.at) % used.clamp(1, 64);
        let at = match self.operation >> 6 {
            _ if used == 0 => return,
            0 => near,
            1 => used - 1 - near,
            _ => usize::from(self.at) % used,
        };
        let [small, other] = self.value;
        let rest = &mut &bytes[at..];
        let old = varint::take(rest).unwrap_or(0);
        let end = bytes.len() - rest.len();
        let new = match self.operation % 16 {
            0 => return bytes[at] = small,
            1 => return bytes[at] ^= 1 << (small % 8),
            2 => return bytes.truncate(at),
            3 => return bytes[at..].iter_mut().take(other.into()).for_each(|byte| *byte = small),
            4 => return drop(bytes.drain(at..used.min(at + usize::from(small)))),
            5 => {
                let from = at.saturating_sub(other.into());
                return bytes.copy_within(from..from + (used - at).min(small.into()), at);
            }
            6 | 7 => (small % 4).into(),
            8 | 9 => old.wrapping_add(1 + u64::from(small % 4)),
            10 | 11 => old.wrapping_sub(1 + u64::from(small % 4)),
            12 => old ^ 1 << (small % 64),
            13 => u64::MAX >> (small % 64),
            14 => u32::MAX.into(),
            _ => u64::MAX,
        };
        let mut encoded = Vec::new();
        varint::put(&mut encoded, new);
        bytes.splice(at..end, encoded);
    }
}
