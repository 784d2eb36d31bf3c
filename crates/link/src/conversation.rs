//! What the gateway knows of one session: the bytes that wait in each direction, the session's state,
//! and whether anything is under way. There is no I/O here.
//!
//! A client's bytes are passed on unread. The node's are split into messages, only to find its notes.
//! A byte that has gone to a node is sent again only if that node has returned it, unrun. So no
//! request is ever repeated.

use std::collections::BTreeMap;

use bytes::{Buf, BytesMut};

use crate::{
    CancelKey, MAX_STATE_BYTES, NOTE, Note, Tie, Violation, WITHDRAWN, requests, state_cost,
};

const HEADER_BYTES: usize = 5;
/// A node gives up no session of which it has read more bytes than this without running them.
pub const MAX_UNRUN_BYTES: usize = 8 << 20;
/// It returns those, and what was under way, which is far less.
const MAX_RETURNED_BYTES: u64 = MAX_UNRUN_BYTES as u64 + (1 << 20);
/// No login is longer, so whatever follows may be a request.
const MAX_LOGIN_BYTES: usize = 32 << 10;
/// Bounds the [`WITHDRAWN`] part of the state.
const MAX_WITHDRAWN_BYTES: usize = 1 << 20;

const ERROR: u8 = b'E';
const KEY_DATA: u8 = b'K';
const PARAMETER_STATUS: u8 = b'S';
const READY: u8 = b'Z';

#[derive(Default)]
pub struct Conversation {
    /// The client's bytes that no node has.
    pub requests: BytesMut,
    /// The bytes that the client has yet to be sent.
    pub replies: BytesMut,
    /// The session's key on its present node. The client keeps the first node's.
    pub key: Option<CancelKey>,
    stage: Stage,
    state: BTreeMap<Box<[u8]>, Box<[u8]>>,
    /// The sum of [`state_cost`] over `state`.
    state_bytes: usize,
    /// How many of the client's bytes have gone into the present channel.
    sent: u64,
    /// How many of those the node had answered at its last rest. An error takes that back, since the
    /// node may have ended the session with it.
    answered: Option<u64>,
    /// How many of the present channel's bytes the client had sent when it last cancelled. An error
    /// may be that cancel's answer, and takes it back.
    cancelled: Option<u64>,
    /// All that has been sent, until the node has given the session a key, or this is too long for a login.
    login: Vec<u8>,
    /// The session's nodes have promised to look at the [`WITHDRAWN`] part.
    may_withdraw: bool,
    is_in_transaction: bool,
    lasting_tie: Option<Box<str>>,
    /// The start of a message that cannot be handled until more of it has come.
    partial: Vec<u8>,
    /// How many more bytes of the present message go straight to the client.
    passing: usize,
}

#[derive(Default)]
enum Stage {
    #[default]
    Open,
    /// The node has yet to take the session. It is sent `state`, and none of the client's bytes.
    Resuming { state: BytesMut },
    /// The node has released the session, and has sent back this much so far.
    Returning { returned: BytesMut },
}

/// Where a session stands, and so what it would cost to lose its node now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Position<'a> {
    /// A request is under way, and may have committed.
    Busy,
    InTransaction,
    /// The session is idle, and cannot move for this reason.
    Tied(&'a str),
    /// Another node can take the session, and its client would not notice.
    Free,
    /// The node is sending back requests that it has not run.
    Returning,
    Resuming,
}

/// A turn in a session's life that the node's bytes have brought.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    /// The node has given the session up, and all that it had not run is in `requests` again.
    Released {
        /// A cancel has come for some of those requests, and the node has not answered it.
        is_cancelled: bool,
    },
    Resumed,
    /// The node will not take the session, and says why in this ErrorResponse.
    Refused(Vec<u8>),
}

impl Conversation {
    pub fn position(&self) -> Position<'_> {
        match (&self.stage, &self.lasting_tie) {
            (Stage::Resuming { .. }, _) => Position::Resuming,
            (Stage::Returning { .. }, _) => Position::Returning,
            _ if self.answered != Some(self.sent) || self.passing > 0 => Position::Busy,
            _ if self.is_in_transaction => Position::InTransaction,
            (_, Some(reason)) => Position::Tied(reason),
            (_, None) => Position::Free,
        }
    }

    /// Says whether a message of the gateway's own could follow `replies`.
    pub fn is_between_messages(&self) -> bool {
        self.passing == 0
    }

    /// Says whether the node has been sent nothing that it could run. A client need not wait for the end of
    /// its login before it sends a request.
    pub fn has_only_begun_login(&self) -> bool {
        self.key.is_none()
            && self.sent == self.login.len() as u64
            && !requests::go_beyond_login(&self.login)
    }

    /// Call for a cancel that goes to the node, which may be about to return the request. Gives how many of
    /// the channel's bytes it concerns.
    pub fn note_cancel(&mut self) -> u64 {
        *self.cancelled.insert(self.sent + self.requests.len() as u64)
    }

    /// Answers every request that waits with `error`, so that none is ever sent. The session must then be
    /// resumed on a new channel. Gives false, and changes nothing, if the session cannot go on without them.
    pub fn withdraw_requests(&mut self, error: &[u8]) -> bool {
        let earlier = self.state.get(WITHDRAWN).map_or(&[][..], |earlier| earlier);
        let withdrawn = [earlier, &self.requests].concat();
        let fits = withdrawn.len() <= MAX_WITHDRAWN_BYTES
            && self.state_bytes + state_cost(WITHDRAWN, &withdrawn) <= MAX_STATE_BYTES;
        let is_movable = matches!(self.position(), Position::Free | Position::Resuming);
        let count = requests::count_whole(&self.requests)
            .filter(|_| fits && is_movable && self.may_withdraw);
        let Some(count) = count else { return false };
        self.state.insert(WITHDRAWN.into(), withdrawn.into());
        self.requests.clear();
        self.replies.extend([error, &[READY, 0, 0, 0, 5, b'I']].concat().repeat(count));
        true
    }

    /// Begins anew for another channel. Call this only while the session is free, or resuming.
    pub fn resume(&mut self) {
        assert!(matches!(self.position(), Position::Free | Position::Resuming));
        let encoded = postcard::to_stdvec(&self.state).expect("a map has a length");
        let mut state = BytesMut::from(&(encoded.len() as u32 + 4).to_be_bytes()[..]);
        state.extend_from_slice(&encoded);
        self.stage = Stage::Resuming { state };
        (self.sent, self.answered, self.cancelled, self.key) = (0, None, None, None);
        self.partial.clear();
    }

    /// Returns the bytes that the node may be sent now.
    pub fn sendable(&self) -> &[u8] {
        match &self.stage {
            Stage::Open => &self.requests,
            Stage::Resuming { state } => state,
            Stage::Returning { .. } => &[],
        }
    }

    pub fn mark_sent(&mut self, count: usize) {
        if let Stage::Resuming { state } = &mut self.stage {
            state.advance(count);
        } else {
            if self.key.is_none() && self.sent as usize + count <= MAX_LOGIN_BYTES {
                self.login.extend_from_slice(&self.requests[..count]);
            }
            self.requests.advance(count);
            self.sent += count as u64;
        }
    }

    /// Takes any bytes from the node. After a release or a refusal the channel is of no more use.
    pub fn handle_replies(&mut self, mut bytes: &[u8]) -> Result<Option<Outcome>, Violation> {
        let mut outcome = None;
        while !bytes.is_empty() {
            if self.passing > 0 {
                let passed = bytes.split_off(..self.passing.min(bytes.len())).unwrap_or_default();
                self.replies.extend_from_slice(passed);
                self.passing -= passed.len();
                continue;
            }
            // A message seldom spans two reads, and is copied only if it does.
            let mut partial = std::mem::take(&mut self.partial);
            let start = if partial.is_empty() {
                bytes.split_off(..self.bytes_needed(bytes)?)
            } else {
                None
            };
            let start = match start {
                Some(start) => start,
                None => {
                    let missing = self.bytes_needed(&partial)? - partial.len();
                    partial.extend(bytes.split_off(..missing.min(bytes.len())).unwrap_or_default());
                    if partial.len() < self.bytes_needed(&partial)? {
                        self.partial = partial;
                        continue;
                    }
                    &partial
                }
            };
            match self.handle_message(start)? {
                None => {}
                Some(Outcome::Resumed) => outcome = Some(Outcome::Resumed),
                last => return Ok(last),
            }
        }
        Ok(outcome)
    }

    /// Says how much of the message that begins with `start` must be at hand to handle it: all of one
    /// that the gateway reads, and the header of any other.
    fn bytes_needed(&self, start: &[u8]) -> Result<usize, Violation> {
        let Some(&[kind, length @ ..]) = start.first_chunk::<HEADER_BYTES>() else {
            return Ok(HEADER_BYTES);
        };
        let length = u32::from_be_bytes(length) as usize + 1;
        let is_read = matches!(kind, NOTE | KEY_DATA) || !matches!(self.stage, Stage::Open);
        if length < HEADER_BYTES || is_read && length > MAX_STATE_BYTES {
            return Err(Violation("a message's length is out of range"));
        }
        Ok(if is_read { length } else { HEADER_BYTES })
    }

    /// Handles as much of a message as [`Self::bytes_needed`] has asked for.
    fn handle_message(&mut self, start: &[u8]) -> Result<Option<Outcome>, Violation> {
        let (kind, length, mut body) = (start[0], (&start[1..]).get_u32(), &start[HEADER_BYTES..]);
        if kind == KEY_DATA && body.len() == 8 {
            self.key = Some(CancelKey { pid: body.get_i32(), secret: body.get_u32() });
            self.login = Vec::new();
        }
        match (kind, &self.stage) {
            (NOTE, Stage::Open | Stage::Returning { .. }) => {
                let note = postcard::from_bytes(body).map_err(|_| Violation("a note is malformed"));
                return self.handle_note(note?);
            }
            (_, Stage::Open) => {
                if kind == ERROR {
                    (self.answered, self.cancelled) = (None, None);
                }
                self.replies.extend_from_slice(start);
                self.passing = length as usize + 1 - start.len();
            }
            (ERROR, Stage::Resuming { .. }) => return Ok(Some(Outcome::Refused(start.to_vec()))),
            (PARAMETER_STATUS, Stage::Resuming { .. }) => self.replies.extend_from_slice(start),
            (READY, Stage::Resuming { .. }) => {
                (self.stage, self.answered) = (Stage::Open, Some(0));
                self.state.remove(WITHDRAWN);
                return Ok(Some(Outcome::Resumed));
            }
            (_, Stage::Resuming { .. }) => {}
            (_, Stage::Returning { .. }) => return Err(Violation("a reply follows a release")),
        }
        Ok(None)
    }

    fn handle_note(&mut self, note: Note) -> Result<Option<Outcome>, Violation> {
        let unanswered = self.answered.map(|answered| self.sent - answered);
        match (note, &mut self.stage) {
            (Note::State { key, value }, Stage::Open) => self.store(key, value)?,
            (Note::Rest { taken, tie }, Stage::Open) if taken <= self.sent => {
                self.answered = Some(taken);
                self.is_in_transaction = tie == Some(Tie::Transaction);
                self.lasting_tie = match tie {
                    Some(Tie::Lasting(reason)) => Some(reason.into()),
                    Some(Tie::Transaction) | None => None,
                };
            }
            (Note::Released, Stage::Open)
                if unanswered.is_some_and(|bytes| bytes <= MAX_RETURNED_BYTES)
                    && !self.is_in_transaction
                    && self.lasting_tie.is_none() =>
            {
                self.stage = Stage::Returning { returned: BytesMut::new() };
            }
            (Note::Returned(bytes), Stage::Returning { returned })
                if Some((returned.len() + bytes.len()) as u64) <= unanswered =>
            {
                returned.extend_from_slice(bytes);
            }
            _ => return Err(Violation("a note is out of place")),
        }
        if let Stage::Returning { returned } = &mut self.stage
            && Some(returned.len() as u64) == unanswered
        {
            returned.extend_from_slice(&self.requests);
            self.requests = std::mem::take(returned);
            let is_cancelled = self.cancelled.take() > self.answered;
            (self.stage, self.answered) = (Stage::Open, Some(self.sent));
            return Ok(Some(Outcome::Released { is_cancelled }));
        }
        Ok(None)
    }

    fn store(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Violation> {
        if key == WITHDRAWN {
            self.may_withdraw = true;
            return Ok(());
        }
        if let Some(old) = self.state.remove(key) {
            self.state_bytes -= state_cost(key, &old);
        }
        if let Some(value) = value {
            self.state_bytes += state_cost(key, value);
            self.state.insert(key.into(), value.into());
        }
        if self.state_bytes > MAX_STATE_BYTES {
            return Err(Violation("a session's state is too large"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::decode_state;

    const PROMISE: Note = Note::State { key: WITHDRAWN, value: None };

    fn message(kind: u8, body: &[u8]) -> Vec<u8> {
        [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
    }

    fn note(note: Note) -> Vec<u8> {
        let mut bytes = Vec::new();
        note.put(&mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn a_release_in_any_pieces_hides_the_notes_and_gives_back_exactly_what_was_not_run(
            row in prop::collection::vec(any::<u8>(), 0..300),
            requests in prop::collection::vec(any::<u8>(), 30..60),
            (taken, returned, piece) in (0..15usize, 0..15usize, 1..40usize),
        ) {
            let mut conversation = Conversation::default();
            conversation.requests.extend_from_slice(&requests);
            conversation.mark_sent(taken + returned);
            let replies = [message(KEY_DATA, &[1; 8]), message(b'D', &row), message(READY, b"I")].concat();
            let notes = [
                Note::State { key: b"gone", value: Some(b"1") },
                Note::State { key: b"kept", value: Some(&row) },
                Note::State { key: b"gone", value: None },
                Note::Rest { taken: taken as u64, tie: None },
                Note::Released,
            ];
            let returns = requests[taken..taken + returned].chunks(4).map(Note::Returned);
            let stream = [replies.clone(), notes.into_iter().chain(returns).flat_map(note).collect()].concat();
            let outcomes = stream.chunks(piece).filter_map(|piece| conversation.handle_replies(piece).unwrap());
            prop_assert_eq!(Vec::from_iter(outcomes), [Outcome::Released { is_cancelled: false }]);
            prop_assert_eq!(&conversation.replies, &replies);
            prop_assert_eq!(&conversation.requests, &requests[taken..]);
            conversation.resume();
            prop_assert_eq!(decode_state(&conversation.sendable()[4..]).unwrap(), [(&b"kept"[..], &row[..])]);
        }

        #[test]
        fn no_messages_make_the_gateway_panic(
            messages in prop::collection::vec(
                (prop::sample::select(&[NOTE, ERROR, KEY_DATA, READY][..]), prop::collection::vec(0..4u8, 0..10)),
                0..20,
            ),
        ) {
            let mut conversation = Conversation::default();
            for (kind, body) in messages {
                if let Ok(Some(Outcome::Released { .. })) = conversation.handle_replies(&message(kind, &body)) {
                    conversation.resume();
                }
            }
        }
    }

    #[test]
    fn a_login_with_a_request_behind_it_may_have_committed() {
        let mut conversation = Conversation::default();
        let login =
            [&b"\0\0\0\x08\0\x03\0\0"[..], &message(b'p', b"first"), &message(b'p', b"last")]
                .concat();
        conversation.requests.extend([login.clone(), message(b'Q', b"INSERT")].concat());
        conversation.mark_sent(login.len());
        assert!(conversation.has_only_begun_login());
        conversation.mark_sent(conversation.requests.len());
        assert!(!conversation.has_only_begun_login());
    }

    #[test]
    fn no_request_is_withdrawn_from_a_session_whose_next_node_would_not_look_at_it() {
        let (mut conversation, begin) = (Conversation::default(), message(b'Q', b"BEGIN\0"));
        conversation.handle_replies(&note(Note::Rest { taken: 0, tie: None })).unwrap();
        conversation.requests.extend(&begin);
        assert!(!conversation.withdraw_requests(b"error"));
        assert!(conversation.requests == begin && conversation.replies.is_empty());
        conversation.handle_replies(&note(PROMISE)).unwrap();
        assert!(conversation.withdraw_requests(b"error"));
    }

    #[test]
    fn a_cancel_follows_only_the_returned_requests_that_it_came_for() {
        const QUERY: &[u8] = b"Q\0\0\0\x05\0";
        // Two requests are sent, and the second comes back. Each case says how many came before the cancel.
        for (before, reply, is_cancelled) in
            [(2, READY, true), (1, READY, false), (2, ERROR, false)]
        {
            let mut conversation = Conversation::default();
            for sent in 1..=2 {
                conversation.requests.extend_from_slice(QUERY);
                conversation.mark_sent(QUERY.len());
                if sent == before {
                    conversation.note_cancel();
                }
            }
            let rest = Note::Rest { taken: QUERY.len() as u64, tie: None };
            let notes = [PROMISE, rest, Note::Released, Note::Returned(QUERY)].map(note).concat();
            let outcome = conversation.handle_replies(&[message(reply, b""), notes].concat());
            assert_eq!(outcome, Ok(Some(Outcome::Released { is_cancelled })));

            assert!(conversation.withdraw_requests(b"error") && conversation.requests.is_empty());
            conversation.resume();
            assert_eq!(decode_state(&conversation.sendable()[4..]).unwrap(), [(WITHDRAWN, QUERY)]);
        }
    }

    #[test]
    fn a_session_is_free_only_once_the_node_has_answered_every_byte() {
        let mut conversation = Conversation::default();
        conversation.requests.extend_from_slice(b"two requests");
        conversation.mark_sent(12);
        let mut position_after = |bytes: Vec<u8>| {
            conversation.handle_replies(&bytes).unwrap();
            format!("{:?}", conversation.position())
        };
        let rest = |taken, tie| note(Note::Rest { taken, tie });
        assert_eq!(position_after(rest(3, None)), "Busy");
        assert_eq!(position_after(rest(12, Some(Tie::Transaction))), "InTransaction");
        assert_eq!(position_after(rest(12, None)), "Free");
        assert_eq!(position_after(message(ERROR, b"")), "Busy");
    }
}
