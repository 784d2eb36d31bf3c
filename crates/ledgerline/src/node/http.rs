//! A bounded HTTP server, for metrics, health checks and the console.

use std::time::Duration;

use axum::extract::{ConnectInfo, Request};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_host::real::{Current, PendingConnections, descriptors, strangers_thread};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::config::certificates::Https;

const MAX_CONNECTIONS: usize = 512;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A client has this long for the TLS handshake, and then for each request's head, idle time
/// included.
const PATIENCE: Duration = Duration::from_secs(5);
/// Frees the place of a client that asks and never reads.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(300);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves until the process ends, on a thread that does nothing else, since anyone may ask.
pub fn start(
    listener: TcpListener,
    tls: Option<Current<Https>>,
    routes: Router,
) -> std::io::Result<()> {
    let thread = Box::leak(Box::new(strangers_thread("http")?));
    let _runtime = thread.enter();
    let listener = TcpListener::from_std(listener.into_std()?)?;
    tokio::spawn(serve(listener, tls, routes.layer(middleware::from_fn(take_turns))));
    Ok(())
}

/// A connection that pipelines gets one request in each turn, so that health checks are still answered.
async fn take_turns(request: Request, next: Next) -> Response {
    tokio::task::yield_now().await;
    next.run(request).await
}

async fn serve(listener: TcpListener, tls: Option<Current<Https>>, routes: Router) {
    let pending = PendingConnections::new(descriptors::for_strangers(MAX_CONNECTIONS));
    loop {
        let Ok((socket, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let tls = tls.as_ref().map(Current::get);
        let routes = routes.clone().layer(Extension(ConnectInfo(peer)));
        tokio::spawn(pending.enter(peer.ip()).during(async move {
            match tls {
                None => serve_connection(socket, routes).await,
                Some(tls) => {
                    let acceptor = TlsAcceptor::from(tls.certificate.server.clone());
                    if let Ok(Ok(stream)) = timeout(PATIENCE, acceptor.accept(socket)).await {
                        tokio::select! {
                            biased;
                            () = tls.until_revoked() => {}
                            () = serve_connection(stream, routes) => {}
                        }
                    }
                }
            }
        }));
    }
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin + Send, routes: Router) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes));
    // A client's mistake concerns that client alone.
    timeout(MAX_CONNECTION_AGE, connection).await.ok();
}
