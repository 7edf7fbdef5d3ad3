//! Reads an HTTP request's head, and decides whether and how to serve it. No socket.

use std::io::Write;
use std::net::IpAddr;

use evencast_types::NodeId;

use crate::mail::{Query, Question};

pub const JSON: &str = "application/json";
pub const TEXT: &str = "text/plain; charset=utf-8";
pub const PROMETHEUS: &str = "text/plain; version=0.0.4; charset=utf-8";
pub const OK: &str = "200 OK";
pub const UNAVAILABLE: &str = "503 Service Unavailable";
pub const NOT_FOUND: &str = "404 Not Found";
const BATCH_PATH: &str = "/v1/batch/";
const STREAM_PATH: &str = "/v1/stream";
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];

#[derive(Clone, Copy)]
pub struct Gate {
    /// The hash of the node's credential, if it has one. Hashes compare in constant time.
    wanted: Option<blake3::Hash>,
    /// Only its file's permissions guard this Unix socket, so a client on this host need show nothing there.
    trusts_locals: bool,
}

impl Gate {
    pub fn new(credential: Option<&str>, trusts_locals: bool) -> Self {
        Self { wanted: credential.map(|credential| blake3::hash(credential.as_bytes())), trusts_locals }
    }

    pub fn admits(self, credential: &str) -> bool {
        (self.trusts_locals && credential.is_empty())
            || self.wanted.is_none_or(|wanted| wanted == blake3::hash(credential.as_bytes()))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Route {
    Ask(Question),
    /// The signed batch that holds this order.
    Batch {
        publisher: NodeId,
        sequence: u64,
    },
    /// With the value of `Sec-WebSocket-Accept`.
    Upgrade(String),
    /// Each has a status line and an explanation.
    Denied(&'static str, &'static str),
    Mistaken(&'static str, &'static str),
}

/// The route and the length of the head, once all of the head has come.
pub fn route(input: &[u8], gate: Gate) -> Option<(Route, usize)> {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut request = httparse::Request::new(&mut headers);
    match request.parse(input) {
        Ok(httparse::Status::Partial) => None,
        Ok(httparse::Status::Complete(length)) => Some((decide(&request, gate), length)),
        Err(httparse::Error::TooManyHeaders) => {
            Some((Route::Mistaken("431 Request Header Fields Too Large", "The limit is 100 headers."), 0))
        }
        Err(_) => {
            Some((Route::Mistaken("400 Bad Request", "This is neither HTTP nor the binary stream."), 0))
        }
    }
}

fn decide(request: &httparse::Request, gate: Gate) -> Route {
    let header = |name: &str| {
        let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        Some(str::from_utf8(header.value).unwrap_or("?"))
    };
    // Any page may open a WebSocket to this host, but a browser always says which page it is. The node
    // serves no page, so its own origin, which some stock clients send, is no page's.
    let host = header("host").unwrap_or("localhost");
    // A proxy may have replaced the host that the client named.
    let origin = header("origin");
    let named = origin.and(header("x-forwarded-host")).unwrap_or(host);
    if origin.is_some_and(|origin| !is_origin_of(origin, named)) {
        return Route::Denied(
            "403 Forbidden",
            "The Origin header names another site than Host does, and web pages may not use this API. \
             Send no Origin, or have the proxy pass on Host or X-Forwarded-Host with its port.",
        );
    }
    // A page could still share that origin by pointing its own domain at this host.
    let is_named = !(is_beyond_dns(host) && is_beyond_dns(named));
    if gate.wanted.is_none() && is_named {
        return Route::Denied(
            "403 Forbidden",
            "Without a credential, the host must be localhost or an IP address.",
        );
    }
    let authorization = header("authorization").and_then(|value| value.split_once(' '));
    let credential = authorization
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, credential)| credential);
    // A proxy's permissions say nothing of its clients.
    let is_proxied = is_named || PROXY_HEADERS.into_iter().any(|name| header(name).is_some());
    let gate = Gate { trusts_locals: gate.trusts_locals && !is_proxied, ..gate };
    if !gate.admits(credential.unwrap_or_default().trim()) {
        return Route::Denied(
            "401 Unauthorized",
            "Send the node's credential as `Authorization: Bearer CREDENTIAL`.",
        );
    }
    if request.method != Some("GET") {
        return Route::Mistaken("405 Method Not Allowed", "Only GET is served.");
    }
    let is_websocket = header("upgrade").is_some_and(|value| value.eq_ignore_ascii_case("websocket"))
        && header("sec-websocket-version") == Some("13");
    match request.path.and_then(|target| target.split('?').next()) {
        Some("/status") => Route::Ask(Question::Node(Query::Status)),
        Some("/peers") => Route::Ask(Question::Node(Query::Peers)),
        Some("/fairness") => Route::Ask(Question::Node(Query::Fairness)),
        Some("/sites") => Route::Ask(Question::Node(Query::Sites)),
        Some("/metrics") => Route::Ask(Question::Node(Query::Metrics)),
        Some("/health") => Route::Ask(Question::Alive),
        Some(STREAM_PATH) => match header("sec-websocket-key").filter(|_| is_websocket) {
            Some(key) => Route::Upgrade(tungstenite::handshake::derive_accept_key(key.as_bytes())),
            None => Route::Mistaken(
                "400 Bad Request",
                "Open this path as a WebSocket, version 13. A proxy must pass on the Upgrade header.",
            ),
        },
        Some(path) if path.starts_with(BATCH_PATH) => batch_route(&path[BATCH_PATH.len()..]).unwrap_or(
            Route::Mistaken("400 Bad Request", "The path is /v1/batch/PUBLISHER/SEQUENCE, with two numbers."),
        ),
        _ => Route::Mistaken(
            NOT_FOUND,
            "The paths are /status, /peers, /metrics, /health, /v1/batch/PUBLISHER/SEQUENCE, and /v1/stream for a WebSocket.",
        ),
    }
}

fn batch_route(numbers: &str) -> Option<Route> {
    let (publisher, sequence) = numbers.split_once('/')?;
    Some(Route::Batch { publisher: NodeId(publisher.parse().ok()?), sequence: sequence.parse().ok()? })
}

fn is_origin_of(origin: &str, host: &str) -> bool {
    let (site, usual_port) = match origin.split_once("://") {
        Some(("http" | "ws", site)) => (site, ":80"),
        Some(("https" | "wss", site)) => (site, ":443"),
        _ => return false,
    };
    let [site, host] = [site, host].map(|name| name.strip_suffix(usual_port).unwrap_or(name));
    site.eq_ignore_ascii_case(host)
}

fn is_beyond_dns(host: &str) -> bool {
    let name = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => host.split(':').next(),
    };
    name.is_some_and(|name| name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok())
}

pub fn respond(out: &mut Vec<u8>, status: &str, content_type: &str, body: &str) {
    let challenge = if status.starts_with("401") { "WWW-Authenticate: Bearer\r\n" } else { "" };
    let _ = write!(
        out,
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n{challenge}\
         X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
}

pub fn switch_protocols(out: &mut Vec<u8>, accept: &str) {
    let _ = write!(
        out,
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {accept}\r\n\r\n"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_in_front_of_the_unix_socket_needs_the_credential_and_a_local_client_does_not() {
        for (headers, is_admitted) in [
            ("Host: localhost", true),
            ("Host: trade.example\r\nAuthorization: Bearer word", true),
            ("Host: trade.example", false),
            ("Host: localhost\r\nX-Forwarded-For: 192.0.2.1", false),
            ("Host: localhost\r\nAuthorization: Bearer wrong", false),
        ] {
            let request = format!("GET /health HTTP/1.1\r\n{headers}\r\n\r\n");
            let (route, _) = route(request.as_bytes(), Gate::new(Some("word"), true)).unwrap();
            assert_eq!(route == Route::Ask(Question::Alive), is_admitted, "{headers}");
        }
    }
}
