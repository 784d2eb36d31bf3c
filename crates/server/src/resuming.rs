//! Taking up a session that a gateway brings from another node, or from a link that has broken.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::BytesMut;
use ledgerline_link::{Opening, WITHDRAWN};
use ledgerline_sql::session::{Interrupt, Refusal, Session, TICKET};
use ledgerline_value::error;

use crate::Shared;
use crate::carried::Bearer;
use crate::requests::take_frame;
use crate::tickets::Holder;

const LEAVING_POLL: Duration = Duration::from_millis(2);

/// Makes the session whose state has these `parts`. Its client is at `peer`.
pub async fn resume(
    parts: &[(&[u8], &[u8])],
    bearer: &Bearer,
    peer: SocketAddr,
    shared: &Shared,
) -> Result<Session, Refusal> {
    let part = |wanted| parts.iter().find(|(key, _)| *key == wanted).map(|&(_, value)| value);
    let signed = part(TICKET).ok_or("its last node runs another release, or gave it no ticket")?;
    let (holder, ticket) = shared.tickets.open(signed, &bearer.name).await?;
    displace_former_self(holder, &bearer.opening, shared).await?;
    let mut session = Session::with_pid(&shared.node, Some(holder.pid), Some(peer));
    bearer.mark(&session);
    session.backend().serial.store(holder.serial, Relaxed);
    session.resume(ticket, parts).await?;
    if shared.tickets.has_ended(holder.serial) {
        return Err(crate::tickets::ENDED.into());
    }

    let mut withdrawn = BytesMut::from(part(WITHDRAWN).unwrap_or_default());
    while let Some(frame) = take_frame(&mut withdrawn, true)? {
        if frame.message().is_some_and(|message| !session.can_go_without(message)) {
            return Err("a request that begins a transaction or changes a setting was cancelled while it had no node".into());
        }
    }
    Ok(session)
}

/// Ends the session here, if this node has yet to notice that its last channel is gone.
async fn displace_former_self(
    holder: Holder,
    opening: &Opening,
    shared: &Shared,
) -> Result<(), Refusal> {
    let former = shared.node.backend(holder.pid);
    let Some(former) = former.filter(|former| former.serial.load(Relaxed) == holder.serial) else {
        return Ok(());
    };
    if former.attempt.load(Relaxed) > opening.attempt {
        return Err(Refusal::Passing(error!(
            CANNOT_CONNECT_NOW,
            "the session has a later channel"
        )));
    }
    former.is_displaced.store(true, std::sync::atomic::Ordering::SeqCst);
    former.interrupt(Interrupt::Terminate);
    while shared
        .node
        .backend(holder.pid)
        .is_some_and(|known| std::sync::Arc::ptr_eq(&known, &former))
    {
        tokio::time::sleep(LEAVING_POLL).await;
    }
    Ok(())
}
