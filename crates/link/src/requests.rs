//! The little that a gateway ever reads of a client's messages: their types and their lengths.

const PASSWORD: u8 = b'p';
/// A node answers each of these with ReadyForQuery: Query, Sync and FunctionCall.
const ENDS_OF_REQUESTS: [u8; 3] = *b"QSF";
/// The messages that lead up to a Sync: Parse, Bind, Describe, Execute, Close and Flush.
const PARTS_OF_REQUESTS: [u8; 6] = *b"PBDECH";

/// Gives what follows the message whose length `bytes` begins with, if that message is whole.
fn skip_body(bytes: &[u8]) -> Option<&[u8]> {
    let length = u32::from_be_bytes(*bytes.first_chunk()?) as usize;
    bytes.get(length.max(4)..)
}

/// Says whether a connection's first bytes have anything but its startup message and its password.
pub fn go_beyond_login(bytes: &[u8]) -> bool {
    let mut rest = skip_body(bytes);
    while let Some([PASSWORD, body @ ..]) = rest {
        rest = skip_body(body);
    }
    rest.is_some_and(|rest| !rest.is_empty())
}

/// Counts the requests in `bytes`, if they hold whole requests and nothing else.
pub fn count_whole(mut bytes: &[u8]) -> Option<usize> {
    let (mut count, mut is_whole) = (0, true);
    while let [kind, body @ ..] = bytes {
        is_whole = ENDS_OF_REQUESTS.contains(kind);
        if !is_whole && !PARTS_OF_REQUESTS.contains(kind) {
            return None;
        }
        count += usize::from(is_whole);
        bytes = skip_body(body)?;
    }
    is_whole.then_some(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOGIN: &[u8] = b"\0\0\0\x08\0\x03\0\0p\0\0\0\x05Qp\0\0\0\x06QQ";
    const QUERY: &[u8] = b"Q\0\0\0\x06;\0";

    #[test]
    fn no_part_of_a_login_is_a_request_and_any_byte_behind_it_may_be() {
        let bytes = [LOGIN, QUERY].concat();
        for length in 0..=bytes.len() {
            assert_eq!(go_beyond_login(&bytes[..length]), length > LOGIN.len(), "{length}");
        }
    }

    #[test]
    fn requests_are_counted_only_if_the_last_is_whole() {
        let bytes = [QUERY, b"E\0\0\0\x05SS\0\0\0\x04"].concat();
        for length in 1..=bytes.len() {
            let ends = [QUERY.len(), bytes.len()].iter().position(|&end| end == length);
            assert_eq!(count_whole(&bytes[..length]), ends.map(|at| at + 1), "{length}");
        }
        assert_eq!(count_whole(&[b"d\0\0\0\x04", QUERY].concat()), None);
    }
}
