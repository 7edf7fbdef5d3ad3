//! The node's one UDP port.

use std::collections::HashSet;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use socket2::{Domain, Socket, Type};

use super::inbox::Inbox;
use super::option;
use super::option::WANTED_BUFFER_BYTES;
use super::siding::Siding;
use super::steering::{Share, Steering};

/// The most datagrams in one `sendmmsg`. Past this the system call's own cost no longer shows.
const GROUP: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendReport {
    pub sent: usize,
    pub failed: usize,
    /// The `errno` of the last datagram that failed.
    pub last_error: Option<i32>,
}

/// It never blocks, and any number of threads may send on it at once.
#[derive(Debug)]
pub struct UdpSocket(Arc<Socket>, Arc<Siding>, Arc<Steering>);

impl UdpSocket {
    pub fn bind(address: SocketAddrV4) -> io::Result<Self> {
        let socket = Self::unbound()?;
        socket.bind(&address.into())?;
        let socket = Arc::new(socket);
        Ok(Self(Arc::clone(&socket), Arc::default(), Arc::new(Steering::new(socket))))
    }

    /// Another socket that sends from the same port, and receives nothing. Threads that send on one
    /// socket contend for its buffer accounting, which can double the cost of a datagram.
    pub fn sending_twin(&self) -> io::Result<Self> {
        self.receiving_twin(Share::of_kinds(&[]))
    }

    /// Another socket on the same port, which from now on receives `share` in place of this one.
    pub fn receiving_twin(&self, share: Share) -> io::Result<Self> {
        Ok(Self(self.2.join(Self::unbound()?, share)?, Arc::clone(&self.1), Arc::clone(&self.2)))
    }

    /// From now on, datagrams for just these addresses take no room in this socket or its twins.
    pub fn set_aside(&self, unresolved: HashSet<Ipv4Addr>) -> io::Result<()> {
        if !unresolved.is_empty() && self.1.socket.get().is_none() {
            let twin = self.sending_twin()?.0.try_clone()?;
            self.1.socket.get_or_init(|| twin);
        }
        self.1.set(unresolved);
        Ok(())
    }

    fn unbound() -> io::Result<Socket> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?;
        option::ignore_path_mtu(&socket)?;
        option::set(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
        option::grow_buffers(&socket, WANTED_BUFFER_BYTES)?;
        Ok(socket)
    }

    pub fn local_address(&self) -> io::Result<SocketAddrV4> {
        Ok(self.0.local_addr()?.as_socket_ipv4().expect("the socket is IPv4"))
    }

    /// What the kernel granted, in the units in which it was asked: receive, then send.
    pub fn buffer_bytes(&self) -> io::Result<(usize, usize)> {
        Ok((self.0.recv_buffer_size()? / 2, self.0.send_buffer_size()? / 2))
    }

    /// How many datagrams the kernel has dropped because they were not read in time.
    pub fn dropped(&self) -> io::Result<u32> {
        const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
        // SAFETY: the option is an array of integers.
        let counters: [u32; DROPS + 1] = unsafe { option::get(self, libc::SOL_SOCKET, libc::SO_MEMINFO) }?;
        Ok(counters[DROPS])
    }

    /// Reads what is waiting into `inbox`, and returns how many datagrams that was.
    pub fn receive(&self, inbox: &mut Inbox) -> io::Result<usize> {
        inbox.fill(self.as_fd(), 0)
    }

    /// Sends in order. A datagram that the kernel refuses is skipped, and the rest still go.
    pub fn send<'a>(&self, datagrams: impl IntoIterator<Item = (SocketAddrV4, &'a [u8])>) -> SendReport {
        self.send_noting(datagrams, |_| ())
    }

    /// As `send`, and gives `note_refused` the place of each datagram that did not go.
    pub fn send_noting<'a>(
        &self,
        datagrams: impl IntoIterator<Item = (SocketAddrV4, &'a [u8])>,
        mut note_refused: impl FnMut(usize),
    ) -> SendReport {
        let named = |(to, bytes)| (name_of(to), bytes);
        let Some((siding, unresolved)) = self.1.in_use() else {
            return send_each_noting(self.as_fd(), datagrams.into_iter().map(named), note_refused);
        };
        let (aside, rest): (Vec<_>, Vec<_>) =
            datagrams.into_iter().enumerate().partition(|(_, (to, _))| unresolved.contains(to.ip()));
        let living = rest.iter().map(|it| named(it.1));
        let report = send_each_noting(self.as_fd(), living, |nth| note_refused(rest[nth].0));
        // What the siding refuses is lost as any datagram for a dead host is, which is no fault of this one.
        send_each(siding.as_fd(), aside.iter().map(|it| named(it.1)));
        SendReport { sent: report.sent + aside.len(), ..report }
    }
}

pub(super) fn name_of(to: SocketAddrV4) -> libc::sockaddr_in {
    libc::sockaddr_in {
        sin_family: libc::AF_INET as _,
        sin_port: to.port().to_be(),
        sin_addr: libc::in_addr { s_addr: to.ip().to_bits().to_be() },
        sin_zero: [0; 8],
    }
}

impl AsFd for UdpSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Where one message of a `sendmmsg` goes. By default it is a `sockaddr` of the socket's kind.
pub trait Destination: Copy {
    fn describe(&mut self, header: &mut libc::msghdr) {
        header.msg_name = std::ptr::from_mut(self).cast();
        header.msg_namelen = size_of::<Self>() as _;
    }
}

impl Destination for libc::sockaddr_in {}
impl Destination for libc::sockaddr_ll {}

pub fn send_each<'a, Name: Destination>(
    socket: BorrowedFd<'_>,
    messages: impl Iterator<Item = (Name, &'a [u8])>,
) -> SendReport {
    send_each_noting(socket, messages, |_| ())
}

pub(super) fn send_each_noting<'a, Name: Destination>(
    socket: BorrowedFd<'_>,
    messages: impl Iterator<Item = (Name, &'a [u8])>,
    note_refused: impl FnMut(usize),
) -> SendReport {
    send_groups(socket, messages, super::queues::note_handed, note_refused)
}

/// `note_group` is told how many messages are about to go.
pub(super) fn send_groups<'a, Name: Destination>(
    socket: BorrowedFd<'_>,
    mut messages: impl Iterator<Item = (Name, &'a [u8])>,
    note_group: fn(usize),
    mut note_refused: impl FnMut(usize),
) -> SendReport {
    let mut report = SendReport::default();
    let mut parts = [const { MaybeUninit::<(Name, libc::iovec)>::uninit() }; GROUP];
    let mut headers = [const { MaybeUninit::<libc::mmsghdr>::uninit() }; GROUP];
    loop {
        let mut count = 0;
        for ((part, header), (name, bytes)) in parts.iter_mut().zip(&mut headers).zip(&mut messages) {
            let vector = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
            let (name, vector) = part.write((name, vector));
            // SAFETY: a C structure of integers and pointers, for which zero is valid.
            let header = &mut header.write(unsafe { std::mem::zeroed() }).msg_hdr;
            name.describe(header);
            header.msg_iov = vector;
            header.msg_iovlen = 1;
            count += 1;
        }
        if count > 0 {
            note_group(count);
        }
        let mut next = 0;
        while next < count {
            let rest = &mut headers[next..count];
            // SAFETY: these headers were just written, and point at `parts` and at bytes that live for 'a.
            let sent =
                unsafe { libc::sendmmsg(socket.as_raw_fd(), rest.as_mut_ptr().cast(), rest.len() as _, 0) };
            // The call stops at the first datagram that fails, and reports it only if none went before.
            if sent > 0 {
                report.sent += sent as usize;
                next += sent as usize;
            } else {
                note_refused(report.sent + report.failed);
                report.failed += 1;
                report.last_error = io::Error::last_os_error().raw_os_error();
                next += 1;
            }
        }
        if count < GROUP {
            return report;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::{clock, wait_readable};
    use super::*;

    fn loopback() -> (UdpSocket, SocketAddrV4) {
        let socket = UdpSocket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = socket.local_address().unwrap();
        (socket, address)
    }

    #[test]
    fn twins_send_from_the_port_and_leave_it_all_that_arrives() {
        let (socket, address) = loopback();
        let twins = [(); 3].map(|()| socket.sending_twin().unwrap());
        assert_eq!(UdpSocket::bind(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        let strangers = [(); 20].map(|()| loopback().0);
        let mut inbox = Inbox::new(1, 8);
        for sender in twins.iter().chain(&strangers) {
            assert_eq!(sender.send([(address, &b"order"[..])]).sent, 1);
            assert_eq!(
                wait_readable([socket.as_fd()], clock::mono() + Duration::from_secs(20)).unwrap(),
                [true]
            );
            socket.receive(&mut inbox).unwrap();
            assert_eq!(inbox.iter_mut().next().unwrap().from, sender.local_address().unwrap());
        }
        assert_eq!(twins[0].local_address().unwrap(), address);
    }

    #[test]
    fn each_datagram_reaches_the_twin_whose_share_it_is() {
        let ((socket, address), (sender, _)) = (loopback(), loopback());
        drop(socket.sending_twin().unwrap());
        let whole = socket.receiving_twin(Share::of_kinds(&[5, 6])).unwrap();
        let odd = socket.receiving_twin(Share { part: 1, parts: 2, ..Share::of_kinds(&[2]) }).unwrap();
        let _later = socket.sending_twin().unwrap();
        let mut inbox = Inbox::new(1, 8);
        let cases: [(&[u8], _); 6] = [
            (&[4, 5, 0], &whole),
            (&[4, 6], &whole),
            (&[4, 2, 7], &odd),
            (&[4, 2, 8], &socket),
            (&[4, 1, 7], &socket),
            (&[4], &socket),
        ];
        for (datagram, receiver) in cases {
            sender.send([(address, datagram)]);
            let deadline = clock::mono() + Duration::from_secs(20);
            assert_eq!(wait_readable([receiver.as_fd()], deadline).unwrap(), [true], "{datagram:?}");
            receiver.receive(&mut inbox).unwrap();
            assert_eq!(inbox.iter_mut().next().unwrap().bytes, datagram);
        }
    }

    #[test]
    fn datagrams_for_unresolved_addresses_leave_by_another_socket_until_they_resolve() {
        let ((socket, from), (_receiver, living)) = (loopback(), loopback());
        let other = UdpSocket::bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let (twin, dead) = (socket.sending_twin().unwrap(), other.local_address().unwrap());
        // It now refuses all that it is given, as a full one would. Linux does this though it reports no connection.
        let _ = twin.0.shutdown(std::net::Shutdown::Write);
        let refused = || {
            let mut places = Vec::new();
            twin.send_noting([dead, living, dead, living].map(|to| (to, &b"order"[..])), |at| {
                places.push(at)
            });
            places
        };

        socket.set_aside([*dead.ip()].into()).unwrap();
        assert_eq!(refused(), [1, 3]);
        assert_eq!(wait_readable([other.as_fd()], clock::mono() + Duration::from_secs(20)).unwrap(), [true]);
        let mut inbox = Inbox::new(1, 8);
        other.receive(&mut inbox).unwrap();
        assert_eq!(inbox.iter_mut().next().unwrap().from, from);

        socket.set_aside(HashSet::new()).unwrap();
        assert_eq!(refused(), [0, 1, 2, 3]);
    }

    #[test]
    fn refused_datagrams_do_not_stop_the_rest() {
        let ((sender, from), (receiver, to)) = (loopback(), loopback());
        let refused = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
        let numbers: Vec<[u8; 1]> = (0..150).map(|number| [number]).collect();
        let is_refused = |number: u8| [0, 1, 63, 64, 100, 149].contains(&number);
        let mut inbox = Inbox::new(16, 32);
        let start = clock::mono();

        let report =
            sender.send(numbers.iter().map(|n| (if is_refused(n[0]) { refused } else { to }, &n[..])));

        assert_eq!(report, SendReport { sent: 144, failed: 6, last_error: Some(libc::EINVAL) });
        let mut received = Vec::new();
        while received.len() < 144 {
            assert_eq!(wait_readable([receiver.as_fd()], start + Duration::from_secs(20)).unwrap(), [true]);
            receiver.receive(&mut inbox).unwrap();
            for datagram in inbox.iter_mut() {
                assert_eq!(datagram.from, from);
                assert!((start..=clock::mono()).contains(&datagram.arrived.mono));
                received.push(datagram.bytes[0]);
            }
        }
        received.sort_unstable();
        assert_eq!(received, (0..150).filter(|&number| !is_refused(number)).collect::<Vec<_>>());
        assert_eq!(receiver.dropped().unwrap(), 0);
    }
}
