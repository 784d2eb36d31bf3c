//! Recognising a request that is nothing but calls, without taking it out of the input.
//!
//! Such a request is a simple query, or one or more of these and then a Sync:
//!
//! ```text
//! [Parse ""]  Bind ""  [Describe portal ""]  Execute ""
//! ```

use std::ops::Range;

use smallvec::SmallVec;

use crate::requests::kind;

/// A longer request runs in the ordinary way.
const MAX_REQUEST_BYTES: usize = 16 << 10;
pub const MAX_CALLS_PER_REQUEST: usize = 32;

/// One call's messages. Each range is that of a message's body, in the bytes that were searched. A
/// `max_rows` of zero is no limit.
#[derive(Clone)]
pub enum Messages {
    Query(Range<usize>),
    Extended { parse: Option<Range<usize>>, bind: Range<usize>, is_described: bool, max_rows: u32 },
}

pub struct Request {
    pub calls: SmallVec<[Messages; 1]>,
    pub length: usize,
}

/// Why some input does not begin with such a request.
#[derive(Debug, PartialEq)]
pub enum NoRequest {
    /// It does not have one whole message.
    Empty,
    /// Its whole messages might begin one.
    Unfinished,
    Other,
}

struct Reader<'a> {
    input: &'a [u8],
    at: usize,
}

impl Reader<'_> {
    /// Takes the next message if it is of this kind.
    #[inline]
    fn take(&mut self, wanted: u8) -> Result<Option<Range<usize>>, NoRequest> {
        let short = if self.at == 0 { NoRequest::Empty } else { NoRequest::Unfinished };
        let Some(&[kind, a, b, c, d]) = self.input[self.at..].first_chunk() else {
            return Err(short);
        };
        let body = self.at + 5..self.at + 1 + u32::from_be_bytes([a, b, c, d]) as usize;
        if kind != wanted {
            return Ok(None);
        } else if body.end < body.start || body.end > MAX_REQUEST_BYTES {
            return Err(NoRequest::Other);
        } else if body.end > self.input.len() {
            return Err(short);
        }
        self.at = body.end;
        Ok(Some(body))
    }

    /// The same for a message whose body must pass a test.
    #[inline]
    fn take_with(
        &mut self,
        kind: u8,
        is_fit: impl FnOnce(&[u8]) -> bool,
    ) -> Result<Option<Range<usize>>, NoRequest> {
        match self.take(kind)? {
            Some(body) if !is_fit(&self.input[body.clone()]) => Err(NoRequest::Other),
            body => Ok(body),
        }
    }
}

/// Finds the request at the start of `input`.
#[inline]
pub fn find(input: &[u8]) -> Result<Request, NoRequest> {
    let (mut reader, mut calls) = (Reader { input, at: 0 }, SmallVec::new());
    if let Some(text) = reader.take(kind::QUERY)? {
        calls.push(Messages::Query(text));
        return Ok(Request { calls, length: reader.at });
    }
    let is_unnamed = |body: &[u8]| body.first() == Some(&0);
    while calls.len() < MAX_CALLS_PER_REQUEST {
        let parse = reader.take_with(kind::PARSE, is_unnamed)?;
        let bind = reader.take_with(kind::BIND, is_unnamed)?.ok_or(NoRequest::Other)?;
        let is_described = reader.take_with(kind::DESCRIBE, |body| body == b"P\0")?.is_some();
        let execute = reader.take(kind::EXECUTE)?.ok_or(NoRequest::Other)?;
        let &[0, a @ ..0x80, b, c, d] = &input[execute] else { return Err(NoRequest::Other) };
        let max_rows = u32::from_be_bytes([a, b, c, d]);
        calls.push(Messages::Extended { parse, bind, is_described, max_rows });
        if reader.take_with(kind::SYNC, <[u8]>::is_empty)?.is_some() {
            return Ok(Request { calls, length: reader.at });
        }
    }
    Err(NoRequest::Other)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BIND: &[u8] = b"B\0\0\0\x0d\0s\0\0\0\0\0\0\0";
    const EXECUTE: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
    const SYNC: &[u8] = b"S\0\0\0\x04";

    #[test]
    fn a_request_is_found_only_once_it_is_whole() {
        let request = [BIND, b"D\0\0\0\x06P\0", EXECUTE, BIND, EXECUTE, SYNC].concat();
        for length in 0..request.len() {
            let expected =
                if length < BIND.len() { NoRequest::Empty } else { NoRequest::Unfinished };
            assert_eq!(find(&request[..length]).err(), Some(expected));
        }
        let found = find(&[&request, BIND].concat()).unwrap();
        assert_eq!((found.calls.len(), found.length), (2, request.len()));
    }

    #[test]
    fn any_other_message_makes_a_request_ordinary() {
        let (named, flush) = (b"E\0\0\0\x0ap\0\0\0\0\0", b"H\0\0\0\x04");
        let others: [&[&[u8]]; 6] = [
            &[SYNC],
            &[BIND, named, SYNC],
            &[BIND, EXECUTE, flush, SYNC],
            &[BIND, b"D\0\0\0\x07Ss\0", EXECUTE, SYNC],
            &[b"B\0\0\0\x03"],
            &[b"Q\xff\xff\xff\xff"],
        ];
        for messages in others {
            assert_eq!(find(&messages.concat()).err(), Some(NoRequest::Other));
        }
    }
}
