//! Letters about rosters, on their way from the thread that reads the socket, to the chores, which open them.

use std::net::SocketAddrV4;
use std::sync::Mutex;

use evencast_roster::is_letter;
use evencast_sys::host::{Inbox, Received, WakeFd};

/// Anybody can send one. Past this many they are lost, as on a wire.
const MOST: usize = 256;

#[derive(Default)]
pub struct Mailbox(Mutex<Vec<(SocketAddrV4, Vec<u8>)>>);

impl Mailbox {
    /// Copies the letters among the datagrams that have just been read.
    pub fn sort(&self, inbox: &mut Inbox, chores: &WakeFd) {
        inbox.iter_mut().filter(|it| is_letter(it.bytes)).for_each(|letter| self.post(&letter, chores));
    }

    pub fn post(&self, letter: &Received<'_>, chores: &WakeFd) {
        let mut waiting = self.0.lock().expect("a panic aborts");
        if waiting.is_empty() {
            chores.wake();
        }
        if waiting.len() < MOST {
            waiting.push((letter.from, letter.bytes.to_vec()));
        }
    }

    pub fn take(&self) -> Vec<(SocketAddrV4, Vec<u8>)> {
        std::mem::take(&mut self.0.lock().expect("a panic aborts"))
    }
}
