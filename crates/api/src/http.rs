//! Reads an HTTP request's head, and decides whether and how to serve it. No socket.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::IpAddr;

use evencast_config::Scope;
use evencast_types::NodeId;
use tungstenite::handshake::server::create_response;
use tungstenite::http::{Request, Uri, Version};

use crate::access::{Gate, Pass, Reach};
use crate::mail::{Query, Question};

pub const JSON: &str = "application/json";
pub const TEXT: &str = "text/plain; charset=utf-8";
pub const PROMETHEUS: &str = "text/plain; version=0.0.4; charset=utf-8";
pub const OK: &str = "200 OK";
pub const ACCEPTED: &str = "202 Accepted";
pub const UNAVAILABLE: &str = "503 Service Unavailable";
pub const NOT_FOUND: &str = "404 Not Found";
const FORBIDDEN: &str = "403 Forbidden";
const BATCH_PATH: &str = "/v1/batch/";
const BLOCK_PATH: &str = "/v1/block/";
const COMMITTEE_PATH: &str = "/v1/committee/";
const ROSTER_PATH: &str = "/v1/roster/";
const STREAM_PATH: &str = "/v1/stream";

#[derive(Debug, PartialEq, Eq)]
pub enum Route {
    Ask(Question),
    /// The signed batch that holds this order.
    Batch {
        publisher: NodeId,
        sequence: u64,
    },
    /// The proof of this block.
    Block(u64),
    /// The number of the roster that named this block's clerks.
    Committee(u64),
    /// The members in this roster, or else in the newest.
    Roster(Option<u32>),
    Upgrade {
        /// The header lines that answer the handshake.
        accept: String,
        /// It may allow no stream.
        pass: Pass,
        /// A page can read a refusal only on the WebSocket.
        is_a_pages: bool,
    },
    /// Each has a status line and an explanation.
    Denied(&'static str, &'static str),
    Mistaken(&'static str, &'static str),
}

pub struct Head {
    pub route: Route,
    pub bytes: usize,
    /// False for HEAD.
    pub wants_body: bool,
}

/// None until all of the head has come.
pub fn route(input: &[u8], gate: &Gate) -> Option<Head> {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut request = httparse::Request::new(&mut headers);
    let (route, bytes) = match request.parse(input) {
        Ok(httparse::Status::Partial) => return None,
        Ok(httparse::Status::Complete(length)) => (decide(&request, gate), length),
        Err(httparse::Error::TooManyHeaders) => {
            (Route::Mistaken("431 Request Header Fields Too Large", "The limit is 100 headers."), 0)
        }
        Err(_) => (Route::Mistaken("400 Bad Request", "This is neither HTTP nor the binary stream."), 0),
    };
    Some(Head { route, bytes, wants_body: request.method != Some("HEAD") })
}

fn decide(request: &httparse::Request, gate: &Gate) -> Route {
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
    if origin.is_some_and(|origin| !is_origin_of(origin, named) && !gate.allows_origin(origin)) {
        return Route::Denied(
            FORBIDDEN,
            "The Origin header names another site than Host does, and api.allowed_origins does not list it. \
             Send no Origin, or have the proxy pass on Host or X-Forwarded-Host with its port.",
        );
    }
    // A page could still share that origin by pointing its own domain at this host.
    let is_named = !(is_beyond_dns(host) && is_beyond_dns(named));
    if gate.is_open() && is_named {
        return Route::Denied(
            FORBIDDEN,
            "Without a credential, the host must be localhost or an IP address.",
        );
    }
    let authorization = header("authorization").and_then(|value| value.split_once(' '));
    let credential = authorization
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, credential)| credential);
    // A page can set no header but this one.
    let protocols = || header("sec-websocket-protocol").unwrap_or_default().split(',').map(str::trim);
    let of_page =
        protocols().find_map(|it| String::from_utf8(hex::decode(it.strip_prefix("bearer.")?).ok()?).ok());
    let pass = gate.pass(credential.or(of_page.as_deref()).unwrap_or_default());
    // A page cannot read why an upgrade was refused, so it is told that on the WebSocket.
    let is_a_pages = protocols().any(|it| it == "evencast");
    // A proxy may send the whole URL.
    let target = request.path.and_then(|target| target.split('?').next()?.parse::<Uri>().ok());
    let path = target.as_ref().map(Uri::path);
    if !(pass.is_known() || is_a_pages && path == Some(STREAM_PATH)) {
        return Route::Denied(
            "401 Unauthorized",
            "Send the node's credential, or a token, as `Authorization: Bearer CREDENTIAL`.",
        );
    }
    // HAProxy checks health with OPTIONS, unless it is told otherwise.
    if !matches!(request.method, Some("GET" | "HEAD" | "OPTIONS")) {
        return Route::Mistaken("405 Method Not Allowed", "Only GET, HEAD and OPTIONS are served.");
    }
    let route = match path {
        Some("/status") => Route::Ask(Question::Node(Query::Status)),
        Some("/peers") => Route::Ask(Question::Node(Query::Peers)),
        Some("/fairness") => Route::Ask(Question::Node(Query::Fairness)),
        Some("/sites") => Route::Ask(Question::Node(Query::Sites)),
        Some("/metrics") => Route::Ask(Question::Node(Query::Metrics)),
        Some("/health") => Route::Ask(Question::Alive),
        Some(STREAM_PATH) => match accept_key(request).filter(|_| header("host").is_some()) {
            Some(key) if is_a_pages || pass.denial(Reach::Nobodys).is_none() => {
                let protocol = is_a_pages.then_some("Sec-WebSocket-Protocol: evencast\r\n");
                let accept = format!("Sec-WebSocket-Accept: {key}\r\n{}", protocol.unwrap_or_default());
                return Route::Upgrade { accept, pass, is_a_pages };
            }
            Some(_) => Route::Denied(FORBIDDEN, "A stream needs a token with the scope `read` or `publish`."),
            None => Route::Mistaken(
                "400 Bad Request",
                "Open this path as a WebSocket, version 13. A proxy must speak HTTP/1.1, and pass on the Upgrade \
                 and Connection headers.",
            ),
        },
        Some(path) if path.starts_with(BATCH_PATH) => batch_route(&path[BATCH_PATH.len()..]).unwrap_or(
            Route::Mistaken("400 Bad Request", "The path is /v1/batch/PUBLISHER/SEQUENCE, with two numbers."),
        ),
        Some(path) if path.starts_with(BLOCK_PATH) => path[BLOCK_PATH.len()..]
            .parse()
            .map_or(Route::Mistaken("400 Bad Request", "The path is /v1/block/NUMBER."), Route::Block),
        Some(path) if path.starts_with(COMMITTEE_PATH) => path[COMMITTEE_PATH.len()..]
            .parse()
            .map_or(Route::Mistaken("400 Bad Request", "The path is /v1/committee/BLOCK."), Route::Committee),
        Some("/v1/roster") => Route::Roster(None),
        Some(path) if path.starts_with(ROSTER_PATH) => match path[ROSTER_PATH.len()..].parse() {
            Ok(number) => Route::Roster(Some(number)),
            Err(_) => Route::Mistaken("400 Bad Request", "The path is /v1/roster, or /v1/roster/NUMBER."),
        },
        _ => Route::Mistaken(
            NOT_FOUND,
            "The paths are /status, /peers, /metrics, /health, /v1/batch/PUBLISHER/SEQUENCE, /v1/block/NUMBER, /v1/committee/BLOCK, /v1/roster/NUMBER, and /v1/stream for a WebSocket.",
        ),
    };
    match route {
        Route::Ask(Question::Node(_)) if !pass.allows(Scope::Metrics) => {
            Route::Denied(FORBIDDEN, "This page needs a token with the scope `metrics`.")
        }
        Route::Batch { .. } | Route::Block(_) | Route::Committee(_) | Route::Roster(_)
            if !pass.allows(Scope::Read) =>
        {
            Route::Denied(FORBIDDEN, "This page needs a token with the scope `read`.")
        }
        route => route,
    }
}

/// None if RFC 6455 refuses the handshake.
fn accept_key(request: &httparse::Request) -> Option<String> {
    let version = if request.version == Some(1) { Version::HTTP_11 } else { Version::HTTP_10 };
    let start = Request::builder().method(request.method?).version(version);
    // Lines of one name are one list, as RFC 9110 has it. tungstenite would read only the first, and knows no tab.
    let mut fields = BTreeMap::<_, Vec<_>>::new();
    for field in &*request.headers {
        let value = String::from_utf8_lossy(field.value).replace('\t', " ");
        fields.entry(field.name.to_ascii_lowercase()).or_default().push(value);
    }
    let request =
        fields.iter().fold(start, |request, (name, values)| request.header(name, values.join(", ")));
    let response = create_response(&request.body(()).ok()?).ok()?;
    Some(response.headers().get("sec-websocket-accept")?.to_str().ok()?.into())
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

pub fn respond(out: &mut Vec<u8>, status: &str, content_type: &str, body: &str, wants_body: bool) {
    respond_with_head(out, status, content_type, body.len());
    out.extend_from_slice(if wants_body { body.as_bytes() } else { b"" });
}

pub fn respond_with_head(out: &mut Vec<u8>, status: &str, content_type: &str, body_bytes: usize) {
    let hint = match &status[..3] {
        "400" => "Sec-WebSocket-Version: 13\r\n",
        "401" => "WWW-Authenticate: Bearer\r\n",
        _ => "",
    };
    let _ = write!(
        out,
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {body_bytes}\r\n{hint}\
         Allow: GET, HEAD, OPTIONS\r\nX-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n\
         Connection: close\r\n\r\n"
    );
}

pub fn switch_protocols(out: &mut Vec<u8>, headers: &str) {
    let _ = write!(
        out,
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n{headers}\r\n"
    );
}
