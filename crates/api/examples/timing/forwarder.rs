//! The limit: one thread that copies datagrams to sockets, and neither decrypts, checks nor keeps them.
//!
//! A datagram is lines of orders. The forwarder puts a line before them, `@` and the kernel's time of arrival.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::{Duration, Instant};

use evencast_client::Endpoint;
use evencast_sys::host::{Inbox, UdpSocket, wait_readable};

use crate::tally::{END, Orders, Outcome, Tally};

const MAX_DATAGRAM_BYTES: usize = 65_000;

/// Prints its UDP address and its endpoint, takes `subscribers` connections, and forwards until it is killed.
pub fn forward(endpoint: &str, subscribers: usize) -> Outcome<()> {
    let socket = UdpSocket::bind("127.0.0.1:0".parse()?)?;
    let mut streams: Vec<Box<dyn Write>> = Vec::new();
    match endpoint.parse()? {
        Endpoint::Tcp(address) => {
            let listener = TcpListener::bind(address)?;
            println!("{} {}", socket.local_address()?, listener.local_addr()?);
            while streams.len() < subscribers {
                let (stream, _) = listener.accept()?;
                stream.set_nodelay(true)?;
                streams.push(Box::new(stream));
            }
        }
        Endpoint::Tls { .. } => return Err("the forwarder does not speak TLS".into()),
        Endpoint::Unix(path) => {
            let listener = UnixListener::bind(path)?;
            println!("{} {endpoint}", socket.local_address()?);
            while streams.len() < subscribers {
                streams.push(Box::new(listener.accept()?.0));
            }
        }
    }
    let (mut inbox, mut output) = (Inbox::new(64, MAX_DATAGRAM_BYTES), Vec::new());
    loop {
        wait_readable([socket.as_fd()], evencast_types::Instant::NEVER)?;
        socket.receive(&mut inbox)?;
        output.clear();
        for datagram in inbox.iter_mut() {
            writeln!(output, "@{}", datagram.arrived.wall.as_nanos())?;
            output.extend_from_slice(datagram.bytes);
        }
        streams.iter_mut().try_for_each(|stream| stream.write_all(&output))?;
    }
}

/// Sends each millisecond's orders together, as the Rust client's timer has them reach a node.
pub fn publish(address: &str, orders: &Orders) -> Outcome<Tally> {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0")?;
    socket.connect(address)?;
    let (start, mut datagram, mut tally) = (Instant::now(), Vec::new(), Tally::default());
    for together in orders.chunk_by(|a, b| a.0.as_millis() == b.0.as_millis()) {
        std::thread::sleep(together[together.len() - 1].0.saturating_sub(start.elapsed()));
        for (_, order) in together {
            if datagram.len() + order.len() >= MAX_DATAGRAM_BYTES {
                socket.send(&std::mem::take(&mut datagram))?;
            }
            writeln!(datagram, "{order}")?;
        }
        socket.send(&datagram)?;
        datagram.clear();
    }
    tally.took_s = start.elapsed().as_secs_f64();
    std::thread::sleep(Duration::from_millis(100));
    socket.send(format!("{END}\n").as_bytes())?;
    Ok(tally)
}

pub fn subscribe(endpoint: &str) -> Outcome<Tally> {
    let stream: Box<dyn Read> = match endpoint.parse()? {
        Endpoint::Tcp(address) => Box::new(TcpStream::connect(address)?),
        Endpoint::Tls { .. } => return Err("the forwarder does not speak TLS".into()),
        Endpoint::Unix(path) => Box::new(UnixStream::connect(path)?),
    };
    println!("ready");
    let mut stream = BufReader::with_capacity(MAX_DATAGRAM_BYTES, stream);
    let (mut line, mut arrived_ns, mut tally) = (String::new(), 0, Tally::default());
    while stream.read_line(&mut line)? > 0 && line.trim_end() != END {
        match line.trim_end().strip_prefix('@') {
            Some(time) => arrived_ns = time.parse()?,
            None => tally.see(line.trim_end(), arrived_ns),
        }
        line.clear();
    }
    Ok(tally)
}
