//! The floor of a hand-over: one thread that gets the subject's packets again, at the same intervals and on the same
//! link, and passes each order to a client. It opens, checks and keeps nothing, and stands still for as long as the
//! arithmetic would take.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use evencast_measure::Quantiles;
use evencast_proto::MAX_DATAGRAM_BYTES;
use evencast_sys::host::{Inbox, UdpSocket, clock, wait_readable};
use evencast_types::Instant;
use serde::Serialize;

use crate::cast::Cast;
use crate::feed::Packet;
use crate::figures::{quantiles, span_ns};
use crate::peers::Peers;
use crate::run::{Cores, join, start_on};
use crate::tempo::{self, Spells};

/// A signature's check and a hash for a batch, and a decryption for any other datagram, as measured on Zen 3.
const BATCH_WORK: Duration = Duration::from_micros(14);
const OTHER_WORK: Duration = Duration::from_nanos(550);
/// What the client is sent for each order. It begins with the number of its packet.
const RECORD_BYTES: usize = 256;
const DATAGRAMS_PER_READ: usize = 64;
/// Before the first packet, and after the last.
const MARGIN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Floor {
    pub hand_over_us: Quantiles,
    pub calms_and_bursts: [Spells; 2],
    pub cores: f64,
}

/// Runs inside the subject's namespace, once the subject has ended. If the forwarder and its client sleep they talk
/// by TCP, and if they spin, by a Unix socket.
pub fn time(
    cast: &Cast,
    peers: &Peers<'_>,
    packets: &[&Packet],
    cores: &Cores,
    spins: bool,
) -> anyhow::Result<Floor> {
    let socket = UdpSocket::bind(cast.venue.member(cast.subject).address)?;
    let (to_client, client): (Box<dyn Write + Send>, Box<dyn Read + Send>) = if spins {
        let (near, far) = UnixStream::pair()?;
        far.set_nonblocking(true)?;
        (Box::new(near), Box::new(far))
    } else {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let near = TcpStream::connect(listener.local_addr()?)?;
        near.set_nodelay(true)?;
        (Box::new(near), Box::new(listener.accept()?.0))
    };
    let (start, zero) = (clock::mono() + MARGIN, packets.first().map_or(Instant::ZERO, |it| it.due));
    let length = packets.last().map_or(Duration::ZERO, |it| it.due - zero);
    let play = || {
        let send = |(packet, number): (&&Packet, u32)| {
            let mut datagram = vec![0; packet.datagram_bytes];
            datagram[..4].copy_from_slice(&number.to_le_bytes());
            let (bytes, now) =
                (peers.packet(packet.from, &datagram), clock::spin_until(start + (packet.due - zero)));
            peers.send(&bytes);
            now
        };
        Ok(Vec::from_iter(packets.iter().zip(0..).map(send)))
    };
    std::thread::scope(|scope| {
        let until = start + length + MARGIN;
        let forwarder =
            start_on(scope, &cores.subject, move || Ok(forward(&socket, to_client, packets, until, spins)?));
        let reader = start_on(scope, &cores.subscriber, move || Ok(read(client, packets)?));
        let (sent, used, mut received) =
            (join(start_on(scope, &cores.feed, play))?, join(forwarder)?, join(reader)?);
        let expected: usize = packets.iter().map(|it| it.orders).sum();
        received.resize(expected, (0, Instant::NEVER));
        let hand_over_us = quantiles(received.iter().map(|&(number, at)| span_ns(sent[number], at)));
        let cores = used.div_duration_f64(if spins { length + 2 * MARGIN } else { length.max(MARGIN) });
        let calms_and_bursts =
            tempo::split(received.iter().map(|&(number, at)| (sent[number], at)).collect());
        Ok(Floor { hand_over_us, calms_and_bursts, cores })
    })
}

/// Returns the processor time that it took.
fn forward(
    socket: &UdpSocket,
    mut client: impl Write,
    packets: &[&Packet],
    until: Instant,
    spins: bool,
) -> io::Result<Duration> {
    let (mut inbox, mut records) = (Inbox::new(DATAGRAMS_PER_READ, MAX_DATAGRAM_BYTES), Vec::new());
    let began = clock::thread_cpu_time();
    while clock::mono() < until {
        if !spins {
            wait_readable([socket.as_fd()], until)?;
        }
        socket.receive(&mut inbox)?;
        let mut done = clock::mono();
        records.clear();
        for datagram in inbox.iter_mut() {
            let mut record = [0; RECORD_BYTES];
            record[..4].copy_from_slice(&datagram.bytes[..4]);
            let orders = packets[number_of(&record)].orders;
            records.extend(std::iter::repeat_n(record, orders));
            done += if orders > 0 { BATCH_WORK } else { OTHER_WORK };
        }
        clock::spin_until(done);
        client.write_all(records.as_flattened())?;
    }
    Ok(clock::thread_cpu_time() - began)
}

/// For each order, the number of its packet and when it came.
fn read(mut stream: impl Read, packets: &[&Packet]) -> io::Result<Vec<(usize, Instant)>> {
    let mut received = Vec::with_capacity(packets.iter().map(|it| it.orders).sum());
    let (mut buffer, mut held) = (vec![0; 256 * RECORD_BYTES], 0);
    loop {
        match stream.read(&mut buffer[held..]) {
            Ok(0) => return Ok(received),
            Ok(count) => held += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            Err(error) => return Err(error),
        }
        let (now, whole) = (clock::mono(), held - held % RECORD_BYTES);
        received.extend(buffer[..whole].as_chunks().0.iter().map(|record| (number_of(record), now)));
        buffer.copy_within(whole..held, 0);
        held -= whole;
    }
}

fn number_of(&[a, b, c, d, ..]: &[u8; RECORD_BYTES]) -> usize {
    u32::from_le_bytes([a, b, c, d]) as usize
}
