//! Which of the sockets on one port gets each datagram. The kernel decides by a small program, from the datagram's
//! second byte, which is its kind, and its third, which is the low byte of a member's id.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use libc::{BPF_ALU, BPF_B, BPF_K, BPF_MOD, sock_filter};
use socket2::Socket;

use super::filter::{self, give, load, step, unless};
use super::option;

const KIND_AT: i32 = 1;
const ID_AT: i32 = 2;

/// The datagrams of these kinds whose third byte leaves `part` when it is divided by `parts`.
#[derive(Clone, Debug)]
pub struct Share {
    pub kinds: Vec<u8>,
    pub part: u8,
    pub parts: u8,
}

impl Share {
    pub fn of_kinds(kinds: &[u8]) -> Self {
        Self { kinds: kinds.to_vec(), part: 0, parts: 1 }
    }
}

/// The sockets of a port. The kernel numbers them as they join, and renumbers them if one closes, so all stay open
/// until the last is dropped. The first gets whatever is in no share.
#[derive(Debug)]
pub(super) struct Steering(Mutex<Vec<(Arc<Socket>, Share)>>);

impl Steering {
    pub fn new(first: Arc<Socket>) -> Self {
        Self(Mutex::new(vec![(first, Share::of_kinds(&[]))]))
    }

    pub fn join(&self, twin: Socket, share: Share) -> io::Result<Arc<Socket>> {
        let mut sockets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let first = Arc::clone(&sockets[0].0);
        // Only now, so that the first one's `bind` still fails if the port is taken.
        first.set_reuse_port(true)?;
        twin.set_reuse_port(true)?;
        twin.bind(&first.local_addr()?)?;
        let twin = Arc::new(twin);
        sockets.push((Arc::clone(&twin), share));
        let mut code = program(sockets.iter().map(|(_, share)| share));
        option::set(&*twin, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, filter::program(&mut code))?;
        Ok(twin)
    }
}

/// It returns a socket's number. A datagram that is too short for a load goes to the first.
fn program<'a>(shares: impl Iterator<Item = &'a Share>) -> Vec<sock_filter> {
    let mut code = Vec::new();
    for (Share { kinds, part, parts }, number) in shares.zip(0..) {
        let by_id =
            [load(BPF_B, ID_AT), step(BPF_ALU | BPF_MOD | BPF_K, (*parts).into()), unless((*part).into(), 1)];
        let by_id = &by_id[..if *parts > 1 { by_id.len() } else { 0 }];
        for &kind in kinds {
            code.extend([load(BPF_B, KIND_AT), unless(kind.into(), by_id.len() as u8 + 1)]);
            code.extend(by_id);
            code.push(give(number));
        }
    }
    code.push(give(0));
    code
}
