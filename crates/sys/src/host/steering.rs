//! Which of the sockets on one port gets each datagram. The kernel decides by a small program, from the datagram's
//! second byte, which is its kind, and its third, which is the low byte of a member's id.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_MOD, BPF_RET, sock_filter};
use socket2::Socket;

use super::option;

const KIND_AT: u32 = 1;
const ID_AT: u32 = 2;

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
        let program = libc::sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() };
        option::set(&*twin, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program)?;
        Ok(twin)
    }
}

/// It returns a socket's number. A datagram that is too short for a load goes to the first.
fn program<'a>(shares: impl Iterator<Item = &'a Share>) -> Vec<sock_filter> {
    let plain = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let load = |at| plain(BPF_LD | BPF_B | BPF_ABS, at);
    let unless = |value: u8, skip| sock_filter { jf: skip, ..plain(BPF_JMP | BPF_JEQ | BPF_K, value.into()) };
    let mut code = Vec::new();
    for (Share { kinds, part, parts }, number) in shares.zip(0..) {
        let by_id = [load(ID_AT), plain(BPF_ALU | BPF_MOD | BPF_K, (*parts).into()), unless(*part, 1)];
        let by_id = &by_id[..if *parts > 1 { by_id.len() } else { 0 }];
        for &kind in kinds {
            code.extend([load(KIND_AT), unless(kind, by_id.len() as u8 + 1)]);
            code.extend(by_id);
            code.push(plain(BPF_RET | BPF_K, number));
        }
    }
    code.push(plain(BPF_RET | BPF_K, 0));
    code
}
