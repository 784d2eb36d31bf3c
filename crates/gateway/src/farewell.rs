//! The errors with which the gateway itself ends a connection.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::greeting::Stream;

/// How long a client has to take its last replies.
const DRAIN_LIMIT: Duration = Duration::from_secs(10);
/// Closing with bytes unread resets the connection, and the client may lose our last message.
const LINGER: Duration = Duration::from_secs(1);

pub enum Farewell {
    TlsRequired,
    TooManyClients,
    BadStartup,
    /// No node could take the session in time, and none of its waiting requests has run.
    NoNode,
    LoginInterrupted,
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
        let fields = [
            ("S", "FATAL"),
            ("V", "FATAL"),
            ("C", state),
            ("M", message),
            ("D", detail),
            ("H", hint),
        ];
        let given = fields.into_iter().filter(|(_, text)| !text.is_empty());
        let body: String =
            given.flat_map(|(code, text)| [code, text, "\0"]).chain(["\0"]).collect();
        [b"E", &(body.len() as u32 + 4).to_be_bytes()[..], body.as_bytes()].concat()
    }
}

/// Says whether an ErrorResponse that refuses a session is one that another try may not meet.
pub fn is_passing(refusal: &[u8]) -> bool {
    let mut fields = refusal.get(5..).unwrap_or_default().split(|&byte| byte == 0);
    let state = fields.find_map(|field| field.strip_prefix(b"C")).unwrap_or_default();
    [&b"57P03"[..], b"40", b"58", b"72"].iter().any(|start| state.starts_with(start))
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
