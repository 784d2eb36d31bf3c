//! The web console. Its three files are public and hold no data; all of `/api` needs the token.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;
use axum::routing::get;
use ledgerline_server::LOGIN_LOG;
use subtle::ConstantTimeEq;

use crate::status::Observer;

/// Nothing is fetched from outside, and no other page may frame this one.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Returns the API that every console has.
pub fn status_api(observer: Arc<Observer>) -> Router {
    Router::new().route("/status", get(async move || axum::Json(observer.recent().await)))
}

pub fn routes(api: Router, token: &str) -> Router {
    let expected: Arc<str> = format!("Bearer {token}").into();
    let guard = middleware::from_fn(move |ConnectInfo(peer), request: Request, next: Next| {
        let given = request.headers().get(header::AUTHORIZATION);
        let allowed = given.is_some_and(|given| given.as_bytes().ct_eq(expected.as_bytes()).into());
        // A page that has no token yet sends none, in order to learn that it must ask for one.
        if !allowed && given.is_some() {
            record_wrong_token(peer);
        }
        async move {
            if allowed {
                return next.run(request).await;
            }
            (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")]).into_response()
        }
    });
    let file = |kind: &'static str, text: &'static str| {
        get(async move || {
            ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], text)
        })
    };
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/console.css", file("text/css", include_str!("console.css")))
        .route("/console.js", file("text/javascript; charset=utf-8", include_str!("console.js")))
        .nest("/api", api.layer(guard))
}

/// The token is left out, since a wrong one may be another cluster's, or a password.
fn record_wrong_token(peer: SocketAddr) {
    let (peer, port, reason) = (peer.ip(), peer.port(), "the console's token is wrong");
    tracing::warn!(target: LOGIN_LOG, %peer, port, reason, "a login failed");
}
