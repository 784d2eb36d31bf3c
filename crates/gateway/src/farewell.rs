//! What the gateway itself says to a client, which is mostly an error that ends the connection.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::greeting::Stream;

/// How long a client has to take its last replies.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
/// Closing with bytes unread resets the connection, and the client may lose our last message.
const LINGER: Duration = Duration::from_secs(1);
const CANCELLED: &str = "canceling statement due to user request";
const NEVER_SENT: &str = "The request was waiting for a node, and has not run.";

pub enum Farewell {
    TlsRequired,
    TooManyClients,
    BadStartup,
    /// No node could take the session in time, and none of its waiting requests has run.
    NoNode,
    LoginInterrupted,
    /// The client has cancelled a request that no node had, and the session cannot go on without it.
    Cancelled,
    /// The client has stopped sending while no node had its request. It may still be reading.
    Abandoned,
    /// The node was lost while a request was under way.
    OutcomeUnknown,
    RolledBack,
    /// The text completes "it cannot move because …".
    CannotMove(String),
    /// A node has refused the session with this ErrorResponse.
    Refused(Vec<u8>),
}

impl Farewell {
    /// Encodes it as a fatal ErrorResponse.
    pub fn encode(self) -> Vec<u8> {
        const NOTHING_RAN: &str =
            "Connect again. Nothing that was sent since the last reply has run.";
        const LOST: &str = "The gateway lost its link to the session's node.";
        let because;
        let (state, message, detail, hint) = match self {
            Self::Refused(message) => return message,
            Self::TlsRequired => (
                "28000",
                "this gateway requires TLS",
                "",
                "Connect with sslmode=require, or stricter.",
            ),
            Self::TooManyClients => ("53300", "sorry, too many clients already", "", ""),
            Self::BadStartup => ("08P01", "invalid startup packet", "", ""),
            Self::NoNode => {
                ("57P03", "the gateway has found no node for this session", "", NOTHING_RAN)
            }
            Self::LoginInterrupted => {
                ("57P03", "the login was interrupted", LOST, "Connect again.")
            }
            Self::Cancelled => ("57014", CANCELLED, NEVER_SENT, NOTHING_RAN),
            Self::Abandoned => (
                "57P03",
                "the client has closed its side of the connection",
                NEVER_SENT,
                NOTHING_RAN,
            ),
            Self::OutcomeUnknown => (
                "08007",
                "the transaction may or may not have committed",
                LOST,
                "Connect again and look, or retry with the same idempotency key.",
            ),
            Self::RolledBack => (
                "57P01",
                "terminating connection, whose transaction was rolled back",
                LOST,
                "Connect again, and run the transaction again.",
            ),
            Self::CannotMove(reason) => {
                because = format!("It cannot move because {reason}.");
                let message =
                    "terminating connection because its session cannot move to another node";
                ("57P01", message, &*because, NOTHING_RAN)
            }
        };
        report(b'E', "FATAL", [state, message, detail, hint])
    }
}

/// Encodes the error that answers a cancelled request which no node has had. The session goes on.
pub fn cancelled() -> Vec<u8> {
    report(b'E', "ERROR", ["57014", CANCELLED, NEVER_SENT, ""])
}

/// Encodes a notice that means nothing. A client that has closed its socket answers it with a reset.
pub fn probe() -> Vec<u8> {
    let message = "checking that the client is still connected, since its request waits for a node";
    report(b'N', "DEBUG", ["00000", message, "", ""])
}

fn report(kind: u8, severity: &str, [state, message, detail, hint]: [&str; 4]) -> Vec<u8> {
    let fields = [
        ("S", severity),
        ("V", severity),
        ("C", state),
        ("M", message),
        ("D", detail),
        ("H", hint),
    ];
    let given = fields.into_iter().filter(|(_, text)| !text.is_empty());
    let body: String = given.flat_map(|(code, text)| [code, text, "\0"]).chain(["\0"]).collect();
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
}

/// Says whether a node that has refused a session with this ErrorResponse wants it to try again. The node
/// decides that, and has this one code for it.
pub fn is_passing(refusal: &[u8]) -> bool {
    refusal.get(5..).unwrap_or_default().split(|&byte| byte == 0).any(|field| field == b"C57P03")
}

/// Sends the last bytes, and closes the socket in a way that lets the client read them.
pub async fn close(client: &mut Box<dyn Stream>, last: &[u8]) {
    let drained = async {
        client.write_all(last).await?;
        client.shutdown().await
    };
    if let Ok(Ok(())) = timeout(DRAIN_LIMIT, drained).await {
        _ = timeout(LINGER, tokio::io::copy(client, &mut tokio::io::sink())).await;
    }
}
