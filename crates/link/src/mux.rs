//! Many channels of bytes over one stream, each with a window of its own. There is no I/O here.
//!
//! A frame is a kind, a channel and a length, in seven bytes, and then its body. A sender may have no
//! more of a channel's bytes under way than the receiver has granted. So the receiver can always take
//! what arrives, and a session that waits for a lock, or whose client does not read, holds up no other.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Opening, Signal, Violation};

const HEADER_BYTES: usize = 7;
const MAX_BODY_BYTES: usize = 16 << 10;
/// This is all that a client can make either end hold before it has logged in.
const FIRST_WINDOW: usize = 16 << 10;
/// A window doubles each time that half of it has been read, up to this. With a round trip of 2 ms,
/// it lets one `COPY` move over 60 MB a second.
const LARGEST_WINDOW: usize = 256 << 10;
/// Channels wait while this much is unsent, so that a small reply queues behind no more.
const CROWDED_OUTPUT_BYTES: usize = 256 << 10;
/// Frames that no window covers can pile up only if the peer has stopped reading. It then loses its link.
const MAX_OUTPUT_BYTES: usize = 32 << 20;
/// A link with more is refused, which bounds this table.
const MAX_CHANNELS: usize = 1 << 17;
/// An empty inbox that is larger is freed.
const MAX_IDLE_INBOX_BYTES: usize = 2 << 10;
/// The most fields that any message has gained since this version of the link began.
const LATER_FIELDS: usize = 3;

mod kind {
    pub const OPEN: u8 = 1;
    pub const DATA: u8 = 2;
    /// Lets the peer send this many more bytes.
    pub const GRANT: u8 = 3;
    /// The sender will write no more, and may still read.
    pub const FINISH: u8 = 4;
    /// The sender has forgotten the channel. What it sent before can still be read.
    pub const CLOSE: u8 = 5;
    pub const SIGNAL: u8 = 6;
}

/// The gateway counts these up, so a late frame for a closed channel meets no new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ChannelId(u32);

/// Only the gateway opens channels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Gateway,
    Node,
}

#[derive(Debug, PartialEq)]
pub enum Event {
    Opened(ChannelId, Opening),
    /// A read or a write that had to wait may now get further.
    Ready(ChannelId),
    /// The channel is the default one for a signal that concerns the whole link.
    Signal(ChannelId, Signal),
}

pub struct Mux {
    side: Side,
    channels: FxHashMap<ChannelId, ChannelState>,
    last_opened: ChannelId,
    output: Vec<u8>,
    events: VecDeque<Event>,
    /// The channels that wait for `output` to be taken, each at most once.
    crowded_out: Vec<ChannelId>,
}

struct ChannelState {
    /// Invariant: `inbox.len() + ungranted <= window`.
    inbox: VecDeque<u8>,
    /// How many bytes have been read since the last grant.
    ungranted: usize,
    window: usize,
    /// How many more bytes the peer will take.
    credit: usize,
    has_finished: bool,
    has_peer_finished: bool,
    has_peer_closed: bool,
    is_crowded_out: bool,
}

impl ChannelState {
    fn new() -> Self {
        Self {
            inbox: VecDeque::new(),
            ungranted: 0,
            window: FIRST_WINDOW,
            credit: FIRST_WINDOW,
            has_finished: false,
            has_peer_finished: false,
            has_peer_closed: false,
            is_crowded_out: false,
        }
    }
}

fn put_frame(output: &mut Vec<u8>, kind: u8, channel: ChannelId, body: &[u8]) {
    output.put_u8(kind);
    output.put_u32(channel.0);
    output.put_u16(body.len() as u16);
    output.extend_from_slice(body);
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a message has no part of unknown length")
}

/// Reads the last fields as zeros if the peer's release does not have them.
fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Violation> {
    postcard::from_bytes(&[body, &[0; LATER_FIELDS]].concat())
        .map_err(|_| Violation("a frame is malformed"))
}

impl Mux {
    pub fn new(side: Side) -> Self {
        let (channels, last_opened, output, events, crowded_out) = Default::default();
        Self { side, channels, last_opened, output, events, crowded_out }
    }

    /// Takes the whole frames at the start of `input`, and returns their length.
    pub fn handle_input(&mut self, input: &[u8]) -> Result<usize, Violation> {
        let mut rest = input;
        while let Some((mut header, after)) = rest.split_at_checked(HEADER_BYTES) {
            let (kind, channel) = (header.get_u8(), ChannelId(header.get_u32()));
            let length = usize::from(header.get_u16());
            if length > MAX_BODY_BYTES {
                return Err(Violation("a frame is too long"));
            }
            let Some((body, after)) = after.split_at_checked(length) else { break };
            self.handle_frame(kind, channel, body)?;
            rest = after;
        }
        Ok(input.len() - rest.len())
    }

    fn handle_frame(&mut self, kind: u8, id: ChannelId, body: &[u8]) -> Result<(), Violation> {
        let event = match (kind, self.channels.get_mut(&id)) {
            (kind::DATA, Some(channel)) => {
                let room = channel.window - channel.ungranted - channel.inbox.len();
                if channel.has_peer_finished || body.len() > room {
                    return Err(Violation("data came that was not granted"));
                }
                channel.inbox.extend(body);
                Event::Ready(id)
            }
            (kind::GRANT, Some(channel)) => {
                let bytes = body.try_into().map_err(|_| Violation("a grant is malformed"))?;
                channel.credit += u32::from_be_bytes(bytes) as usize;
                if channel.credit > LARGEST_WINDOW {
                    return Err(Violation("a window is too large"));
                }
                Event::Ready(id)
            }
            (kind::FINISH | kind::CLOSE, Some(channel)) => {
                channel.has_peer_finished = true;
                channel.has_peer_closed |= kind == kind::CLOSE;
                Event::Ready(id)
            }
            // These crossed our own CLOSE.
            (kind::DATA | kind::GRANT | kind::FINISH | kind::CLOSE, None) => return Ok(()),
            (kind::SIGNAL, _) => Event::Signal(id, decode(body)?),
            (kind::OPEN, None) if self.side == Side::Node => {
                if self.channels.len() >= MAX_CHANNELS {
                    return Err(Violation("there are too many channels"));
                }
                let opening = decode(body)?;
                self.channels.insert(id, ChannelState::new());
                Event::Opened(id, opening)
            }
            _ => return Err(Violation("a frame is unknown or out of place")),
        };
        self.events.push_back(event);
        Ok(())
    }

    pub fn side(&self) -> Side {
        self.side
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Fails if the peer has left so much unread that the link must end.
    pub fn check_output(&self) -> Result<(), Violation> {
        if self.output.len() > MAX_OUTPUT_BYTES {
            return Err(Violation("the peer does not read"));
        }
        Ok(())
    }

    /// Exchanges all that is to be sent for `empty`.
    pub fn take_output(&mut self, empty: &mut Vec<u8>) {
        assert!(empty.is_empty());
        std::mem::swap(&mut self.output, empty);
        for id in self.crowded_out.drain(..) {
            if let Some(channel) = self.channels.get_mut(&id) {
                channel.is_crowded_out = false;
                self.events.push_back(Event::Ready(id));
            }
        }
    }

    pub fn open(&mut self, opening: &Opening) -> ChannelId {
        let id = loop {
            self.last_opened.0 = self.last_opened.0.wrapping_add(1);
            if !self.channels.contains_key(&self.last_opened) {
                break self.last_opened;
            }
        };
        self.channels.insert(id, ChannelState::new());
        put_frame(&mut self.output, kind::OPEN, id, &encode(opening));
        id
    }

    pub fn signal(&mut self, id: ChannelId, signal: Signal) {
        put_frame(&mut self.output, kind::SIGNAL, id, &encode(&signal));
    }

    /// Moves as many of a channel's bytes as fit into `into`, and returns their number. That is
    /// `None` once the peer has finished and all has been read.
    pub fn read(&mut self, id: ChannelId, into: &mut impl BufMut) -> Option<usize> {
        let channel = self.channels.get_mut(&id)?;
        if channel.inbox.is_empty() {
            return (!channel.has_peer_finished).then_some(0);
        }
        let count = channel.inbox.len().min(into.remaining_mut());
        into.put((&mut channel.inbox).take(count));
        if channel.inbox.is_empty() && channel.inbox.capacity() > MAX_IDLE_INBOX_BYTES {
            channel.inbox = VecDeque::new();
        }
        channel.ungranted += count;
        if channel.ungranted >= channel.window / 2 {
            let growth = channel.window.min(LARGEST_WINDOW - channel.window);
            channel.window += growth;
            let grant = (std::mem::take(&mut channel.ungranted) + growth) as u32;
            put_frame(&mut self.output, kind::GRANT, id, &grant.to_be_bytes());
        }
        Some(count)
    }

    /// Sends as much of `bytes` as may be sent now, and returns its length. That is `None` if
    /// nothing more can ever be sent.
    pub fn write(&mut self, id: ChannelId, bytes: &[u8]) -> Option<usize> {
        let channel = self.channels.get_mut(&id)?;
        if channel.has_finished || channel.has_peer_closed {
            return None;
        } else if self.output.len() >= CROWDED_OUTPUT_BYTES {
            if !std::mem::replace(&mut channel.is_crowded_out, true) {
                self.crowded_out.push(id);
            }
            return Some(0);
        }
        let count = bytes.len().min(channel.credit);
        channel.credit -= count;
        for body in bytes[..count].chunks(MAX_BODY_BYTES) {
            put_frame(&mut self.output, kind::DATA, id, body);
        }
        Some(count)
    }

    pub fn finish(&mut self, id: ChannelId) {
        if let Some(channel) = self.channels.get_mut(&id)
            && !std::mem::replace(&mut channel.has_finished, true)
        {
            put_frame(&mut self.output, kind::FINISH, id, &[]);
        }
    }

    pub fn close(&mut self, id: ChannelId) {
        if self.channels.remove(&id).is_some_and(|channel| !channel.has_peer_closed) {
            put_frame(&mut self.output, kind::CLOSE, id, &[]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Purpose;

    const CHANNELS: usize = 4;

    fn opening() -> Opening {
        let client = ([127, 0, 0, 1], 1).into();
        Opening {
            session: 1,
            client,
            is_secure: false,
            purpose: Purpose::Writes,
            resumes: false,
            attempt: 0,
        }
    }

    #[test]
    fn an_opening_and_a_heartbeat_of_release_0_3_0_are_read_and_ours_only_add_to_them() {
        let (old_opening, old_heartbeat) = ([1, 0, 127, 0, 0, 1, 1, 0, 0, 0], [0, 2, 7]);
        let standing = crate::Standing::Writer { epoch: 7 };
        let heartbeat =
            |cluster, stamp| Signal::Heartbeat { standing, cluster, stamp, lacks_store: false };
        assert_eq!(decode(&old_opening), Ok(opening()));
        assert_eq!(decode(&old_heartbeat), Ok(heartbeat(None, 0)));
        assert_eq!(encode(&Opening { attempt: 3, ..opening() }), [&old_opening[..], &[3]].concat());
        assert_eq!(encode(&heartbeat(Some(9), 4)), [&old_heartbeat[..], &[1, 9, 4, 0]].concat());
    }

    /// One end, with what it has yet to receive, and what each channel has written and read.
    struct End {
        mux: Mux,
        wire: Vec<u8>,
        written: [usize; CHANNELS],
        read: [usize; CHANNELS],
    }

    fn byte_at(channel: usize, offset: usize) -> u8 {
        (offset % 251 + channel) as u8
    }

    impl End {
        fn new(side: Side) -> Self {
            let (wire, written, read) = Default::default();
            Self { mux: Mux::new(side), wire, written, read }
        }

        fn write(&mut self, channel: usize, count: usize) {
            let from = self.written[channel];
            let bytes = Vec::from_iter((from..from + count).map(|at| byte_at(channel, at)));
            self.written[channel] += self.mux.write(ChannelId(channel as u32 + 1), &bytes).unwrap();
        }

        fn read(&mut self, channel: usize, count: usize) {
            let mut bytes = Vec::new().limit(count);
            self.mux.read(ChannelId(channel as u32 + 1), &mut bytes);
            for byte in bytes.into_inner() {
                assert_eq!(byte, byte_at(channel, self.read[channel]));
                self.read[channel] += 1;
            }
        }

        fn receive(&mut self, peer: &mut End, count: usize) {
            let mut sent = Vec::new();
            peer.mux.take_output(&mut sent);
            self.wire.extend(sent);
            let taken = self.mux.handle_input(&self.wire[..count.min(self.wire.len())]).unwrap();
            self.wire.drain(..taken);
            while self.mux.poll_event().is_some() {}
        }
    }

    proptest! {
        /// The first channel is never read, and must hold up none of the others.
        #[test]
        fn every_channel_gets_its_own_bytes_in_order_and_a_stuck_one_stays_in_its_window(
            steps in prop::collection::vec((any::<bool>(), 0..3, 0..CHANNELS, 0..40_000usize), 0..200),
        ) {
            let (mut gateway, mut node) = (End::new(Side::Gateway), End::new(Side::Node));
            for _ in 0..CHANNELS {
                gateway.mux.open(&opening());
            }
            node.receive(&mut gateway, usize::MAX);
            for (is_gateway, action, channel, count) in steps {
                let (end, peer) = if is_gateway { (&mut gateway, &mut node) } else { (&mut node, &mut gateway) };
                match action {
                    0 => end.write(channel, count),
                    1 => end.read(channel.max(1), count),
                    _ => end.receive(peer, count),
                }
            }
            let before = gateway.written;
            for _ in 0..3 {
                node.receive(&mut gateway, usize::MAX);
                gateway.receive(&mut node, usize::MAX);
                for channel in 1..CHANNELS {
                    node.read(channel, usize::MAX);
                    gateway.read(channel, usize::MAX);
                }
            }
            prop_assert_eq!(&node.read[1..], &gateway.written[1..]);
            prop_assert_eq!(&gateway.read[1..], &node.written[1..]);
            prop_assert!(gateway.written[0] <= FIRST_WINDOW);
            for (channel, before) in before.into_iter().enumerate().skip(1) {
                gateway.write(channel, 1);
                prop_assert_eq!(gateway.written[channel], before + 1);
            }
        }

        #[test]
        fn no_frames_make_a_node_panic_or_hold_more_than_it_granted(
            frames in prop::collection::vec((0..8u8, 0..3u32, prop_oneof![0..6usize, 0..20_000usize]), 0..30),
        ) {
            let (mut node, mut input) = (Mux::new(Side::Node), Vec::new());
            put_frame(&mut input, kind::OPEN, ChannelId(1), &encode(&opening()));
            for (kind, channel, length) in frames {
                put_frame(&mut input, kind, ChannelId(channel), &vec![channel as u8; length]);
            }
            node.handle_input(&input).ok();
            prop_assert!(node.channels.values().all(|channel| channel.inbox.len() <= FIRST_WINDOW));
        }
    }
}
