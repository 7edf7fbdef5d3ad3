//! A blocking fetch of a node's `/status`, `/peers`, `/metrics` or `/health`.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustls::{ClientConnection, StreamOwned};

use crate::connection::{TLS_ALERT, WANTS_TLS};
use crate::{Endpoint, Target, Trust, tls};

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: u64 = 1 << 30;
const MAX_HEADERS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub status: u16,
    pub body: String,
}

pub fn get(target: &Target, path: &str) -> io::Result<Response> {
    let header = target
        .credential
        .as_ref()
        .map(|credential| format!("Authorization: Bearer {}\r\n", credential.trim()));
    // A proxy may pick the node by it.
    let host = match &target.endpoint {
        Endpoint::Unix(_) => "localhost".into(),
        Endpoint::Tcp(address) => address.to_string(),
        secure => secure.to_string().replacen("tls:", "", 1),
    };
    let request = format!("GET {path} HTTP/1.0\r\nHost: {host}\r\n{}\r\n", header.unwrap_or_default());
    match &target.endpoint {
        Endpoint::Tcp(address) => exchange(connect(address)?, &request),
        Endpoint::Tls { host, port } => connect_tls(host, *port, &target.trust)
            .and_then(|stream| exchange(stream, &request))
            .map_err(|error| tls::fault(&error).map_or(error, io::Error::other)),
        Endpoint::Unix(path) => {
            let stream = UnixStream::connect(path)?;
            stream.set_read_timeout(Some(TIMEOUT))?;
            exchange(stream, &request)
        }
    }
}

fn connect(place: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in place.to_socket_addrs()? {
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, TIMEOUT));
    }
    let stream = outcome?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

fn connect_tls(host: &str, port: u16, trust: &Trust) -> io::Result<StreamOwned<ClientConnection, TcpStream>> {
    let (config, name) = trust.terms_for(host)?;
    Ok(StreamOwned::new(
        ClientConnection::new(config, name).map_err(io::Error::other)?,
        connect((host, port))?,
    ))
}

fn exchange(mut stream: impl Read + Write, request: &str) -> io::Result<Response> {
    stream.write_all(request.as_bytes())?;
    let mut text = io::read_to_string(stream.take(MAX_RESPONSE_BYTES))?;
    let mut headers = vec![httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Response::new(&mut headers);
    match (head.parse(text.as_bytes()), head.code) {
        (Ok(httparse::Status::Complete(head_bytes)), Some(status)) => {
            let length =
                head.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
            let length = length.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
            if length.is_some_and(|length: usize| text.len() - head_bytes < length) {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the answer was cut short"));
            }
            Ok(Response { status, body: text.split_off(head_bytes) })
        }
        _ if text.as_bytes().starts_with(&TLS_ALERT) => Err(io::Error::other(WANTS_TLS)),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the answer is not HTTP")),
    }
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;

    use super::*;

    #[test]
    fn a_proxy_is_told_the_host_and_may_add_headers() {
        let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = proxy.local_addr().unwrap();
        std::thread::spawn(move || {
            let (mut stream, _) = proxy.accept().unwrap();
            let lines = io::BufRead::lines(io::BufReader::new(&stream)).map(Result::unwrap);
            let host = lines.take_while(|it| !it.is_empty()).last().unwrap();
            write!(stream, "HTTP/1.1 200 OK\r\n{}\r\n{host}", "Via: proxy\r\n".repeat(40)).unwrap();
        });
        assert_eq!(
            get(&Target::new(Endpoint::Tcp(address)), "/status").unwrap().body,
            format!("Host: {address}")
        );
    }

    #[test]
    fn an_answer_that_is_cut_short_is_an_error() {
        for (body, is_whole) in [("abcd", true), ("abc", false)] {
            let (client, mut node) = UnixStream::pair().unwrap();
            write!(node, "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n{body}").unwrap();
            node.shutdown(Shutdown::Write).unwrap();
            assert_eq!(exchange(client, "GET").is_ok(), is_whole);
        }
    }
}
