//! Opens a TCP stream to an address, or to a name that may have dead ones among its addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The resolver gives each of up to three name servers 5 s, and the first may be dead.
const LOOKUP_LIMIT: Duration = Duration::from_secs(20);
/// Each address has this head start on the next, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

pub async fn look_up(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    let found = timeout(LOOKUP_LIMIT, lookup_host((host, port))).await;
    let found =
        found.unwrap_or_else(|_| Err(io::Error::new(io::ErrorKind::TimedOut, "no name server answers")));
    found
        .map(Iterator::collect)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot look up {host}: {error}")))
}

/// To whichever answers first. If all fail, the error is the last one's.
pub async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.iter().copied(), JoinSet::new());
    let mut error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(connect(address));
        }
        tokio::select! {
            ended = attempts.join_next() => match ended {
                Some(Ok(Ok(stream))) => return Ok(stream),
                Some(failed) => error = failed.map_or_else(io::Error::other, Result::unwrap_err),
                None => return Err(error),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    // While the node is down the kernel may give its port to this end, and TCP then joins the socket to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        // Lingering would keep the node from its port.
        stream.set_zero_linger()?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

#[tokio::test]
async fn an_address_that_never_answers_does_not_hide_the_next() {
    let listen = |backlog| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.listen(backlog).unwrap()
    };
    // Linux drops what comes for a listener whose queue is full.
    let listeners = [listen(0), listen(8)];
    let [dead, live] = listeners.each_ref().map(|it| it.local_addr().unwrap());
    let mut queued = Vec::new();
    while let Ok(stream) = timeout(HEAD_START, connect(dead)).await {
        queued.push(stream);
    }
    let stream = timeout(Duration::from_secs(60), connect_to_any(&[dead, live])).await.unwrap().unwrap();
    assert_eq!(stream.peer_addr().unwrap(), live);
    drop(listeners);
    assert_eq!(connect_to_any(&[dead, live]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
}
