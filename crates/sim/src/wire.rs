//! Listens to every message as it is sent: for the referee, for faults that wait for a moment, and
//! for scripts that steer single messages.

use ledgerline_protocol::codec;
use ledgerline_protocol::layout::Segment;
use ledgerline_protocol::message::{Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::reads::feed::Call;
use ledgerline_simhost::{Envelope, Fate, MachineId};
use tracing::Level;

use crate::cluster::{Kind, World};
use crate::events::Moment;
use crate::referee::{disks, versions};

#[derive(Debug)]
pub enum Message {
    ToStorage(Request),
    FromStorage(Reply),
    ToDatabase(Call),
    /// From a database node that was dialled, or with the metadata store.
    Other,
}

#[derive(Debug)]
pub struct Sent {
    pub from: MachineId,
    pub to: MachineId,
    pub message: Message,
}

pub type Rule = Box<dyn FnMut(&Sent) -> Fate + Send>;

impl Sent {
    pub fn ask(&self) -> Option<&RequestBody> {
        match &self.message {
            Message::ToStorage(request) => Some(&request.body),
            _ => None,
        }
    }

    pub fn answer(&self) -> Option<&ReplyBody> {
        match &self.message {
            Message::FromStorage(reply) => Some(&reply.body),
            _ => None,
        }
    }

    pub fn is_between_peers(&self) -> bool {
        matches!(self.ask(), Some(RequestBody::Peer(_)))
            || matches!(self.answer(), Some(ReplyBody::Peer(_)))
    }

    fn moment(&self) -> Option<Moment> {
        match (self.ask(), self.answer()) {
            (Some(RequestBody::Fence(_)), _) => Some(Moment::Fences),
            (Some(RequestBody::CatchUp(_)), _) => Some(Moment::AsksToCatchUp),
            (Some(RequestBody::Assign(_)), _) => Some(Moment::Assigns),
            (_, Some(ReplyBody::Report(_))) => Some(Moment::Reports),
            _ => self.is_between_peers().then_some(Moment::TalksToPeer),
        }
    }
}

pub(crate) fn observe(world: &World, envelope: &Envelope<'_>) -> Fate {
    let &Envelope { from, to, dialled, message } = envelope;
    let mut rule = world.rule.lock();
    let curious = rule.is_some()
        || world.plan.is_mixed
        || world.events.is_awaited()
        || world.events.shows(Level::TRACE);
    let message = if !dialled && world.kind(from) == Kind::Storage {
        let reply = codec::decode(message).expect("a storage node sends replies");
        note_reply(world, from, &reply);
        Message::FromStorage(reply)
    } else if curious && dialled && world.kind(to) == Kind::Storage {
        Message::ToStorage(codec::decode(message).expect("a storage node is sent requests"))
    } else if curious && dialled && world.kind(to) == Kind::Database {
        codec::decode(message).map_or(Message::Other, Message::ToDatabase)
    } else {
        Message::Other
    };
    if world.plan.is_mixed {
        versions::check(&message);
    }
    let sent = Sent { from, to, message };
    if let Some(moment) = sent.moment() {
        world.events.reach(moment, from);
    }
    let fate = rule.as_mut().map_or(Fate::Pass, |rule| rule(&sent));
    if world.events.shows(Level::TRACE) {
        let (to, message) = (world.node(to), &sent.message);
        world.events.show(Level::TRACE, format_args!("→ {} {fate:?} {message:?}", to.name()));
    }
    fate
}

fn note_reply(world: &World, machine: MachineId, reply: &Reply) {
    let (boot, position, points): (_, _, Vec<_>) = match &reply.body {
        ReplyBody::Ack(ack) => (
            ack.boot,
            ack.position,
            ack.segments.iter().map(|it| (it.segment, it.complete)).collect(),
        ),
        ReplyBody::Report(report) => {
            let segments = report.segments.iter();
            let points =
                segments.map(|it| (it.segment, it.above.last().copied().unwrap_or(it.settled)));
            (report.boot, report.position, points.collect())
        }
        ReplyBody::Relayed(frames) => {
            // A relay's word counts only for itself; the others were heard where they spoke.
            let replies = frames.iter().filter_map(|frame| codec::decode::<Reply>(frame).ok());
            let own = replies.filter(|inner| inner.from == reply.from);
            return own.for_each(|own| note_reply(world, machine, &own));
        }
        _ => return,
    };
    let mut referee = world.referee();
    referee.copies.handle_position(world.sim.now(), reply.from, position);
    let mut news = false;
    for &(id, complete) in &points {
        news |= referee.copies.handle_complete(Segment { id, node: reply.from }, complete);
    }
    if referee.copies.take_sample(reply.from, boot.number, news)
        && !referee.damaged.contains(&machine)
    {
        disks::check_synced(
            &referee.log,
            &world.node(machine).drive().image(),
            reply,
            position,
            &points,
        );
        world.events.count("checked: acknowledgments against synced disks");
    }
}
