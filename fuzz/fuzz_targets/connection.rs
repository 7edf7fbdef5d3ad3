//! Any bytes from a client, through the real server: HTTP, WebSocket or the binary stream.
#![no_main]

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use evencast_api::{Link, Settings};
use evencast_client::Endpoint;
use evencast_store::{Log, Options};
use evencast_types::{NodeId, Refusal, Roster, Rules};
use tempfile::TempDir;

const UPGRADE: &[u8] =
    b"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

static SERVER: LazyLock<Mutex<(Link, Log, TempDir)>> = LazyLock::new(|| {
    let (dir, node, venue) = (tempfile::tempdir().unwrap(), NodeId(0), "fuzz".to_owned());
    let options =
        Options { dir: dir.path().join("log"), venue: venue.clone(), node, retention_bytes: 1 << 20 };
    let log = Log::open(options, |_| ()).unwrap();
    let roster = Roster::new(venue, [0; 32], Rules::default(), Vec::new(), Vec::new()).unwrap().into();
    let settings = Settings {
        listen: vec![Endpoint::Unix(dir.path().join("api"))],
        access: Default::default(),
        node,
        roster,
        tape: Default::default(),
    };
    Mutex::new((evencast_api::start(settings, log.reader(), || ()).unwrap(), log, dir))
});

libfuzzer_sys::fuzz_target!(|input: (bool, &[u8])| {
    let (upgrade, bytes) = input;
    let (link, _, dir) = &mut *SERVER.lock().unwrap();
    let mut client = UnixStream::connect(dir.path().join("api")).unwrap();
    client.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    // The server may hang up at any point.
    let _ = client.write_all(&[if upgrade { UPGRADE } else { &[] }, bytes].concat());
    let _ = client.shutdown(Shutdown::Write);
    for _ in 0..20 {
        link.take_submissions(|_, _, _| Err(Refusal::Surveying));
        link.answer_queries(|_| "{}".into());
        link.flush();
        match client.read(&mut [0; 4096]) {
            Ok(0) => break,
            Err(error) if error.kind() != ErrorKind::WouldBlock => break,
            _ => {}
        }
    }
});
