//! A server of status pages alone, for a daemon that has no clients.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use crate::access::{Access, Gate};
use crate::http::{self, Head, Route};
use crate::mail::{Query, Question};

const MOST_HEAD_BYTES: usize = 8192;
/// Requests are served in turn, so none may take longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// Serves `/status`, `/metrics` and `/health` on a thread of its own, for as long as the process lives.
/// `page` gives none while the daemon is stuck, and `trouble` says why a daemon that runs cannot do its work.
pub fn serve_pages(
    listener: TcpListener,
    access: Access,
    page: impl Fn(Query) -> Option<String> + Send + 'static,
    trouble: impl Fn() -> Option<String> + Send + 'static,
) -> io::Result<()> {
    let serve = move || {
        for stream in listener.incoming() {
            // A client that fails has only itself to tell, but a want of descriptors must not spin.
            if stream.map(|stream| answer(stream, &access.gate(), &page, &trouble)).is_err() {
                std::thread::sleep(PATIENCE);
            }
        }
    };
    std::thread::Builder::new().name("api".into()).spawn(serve).map(drop)
}

fn answer(
    mut stream: TcpStream,
    gate: &Gate,
    page: &impl Fn(Query) -> Option<String>,
    trouble: &impl Fn() -> Option<String>,
) -> io::Result<()> {
    let (mut head, mut length, deadline) = ([0; MOST_HEAD_BYTES], 0, Instant::now() + PATIENCE);
    let Head { route, wants_body, .. } = loop {
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut head[length..])? {
            0 => return Ok(()),
            more => length += more,
        }
        if let Some(head) = http::route(&head[..length], gate) {
            break head;
        }
    };
    let found = |kind, body: Option<String>| match body {
        Some(body) => (http::OK, kind, body),
        None => (http::UNAVAILABLE, http::TEXT, "The daemon is not running its rounds.".into()),
    };
    let (status, kind, body) = match route {
        Route::Ask(Question::Node(Query::Status)) => found(http::JSON, page(Query::Status)),
        Route::Ask(Question::Node(Query::Metrics)) => found(http::PROMETHEUS, page(Query::Metrics)),
        Route::Ask(Question::Alive) if let Some(why) = trouble() => (http::UNAVAILABLE, http::TEXT, why),
        Route::Ask(Question::Alive) => found(http::TEXT, page(Query::Status).map(|_| "ok".into())),
        Route::Denied(status, why) => (status, http::TEXT, why.into()),
        Route::Mistaken(status, why) if status.starts_with("405") => (status, http::TEXT, why.into()),
        _ => ("404 Not Found", http::TEXT, "The paths are /status, /metrics and /health.".into()),
    };
    let mut out = Vec::new();
    http::respond(&mut out, status, kind, &body, wants_body);
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(&out)
}
