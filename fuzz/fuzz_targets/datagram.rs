//! The clear header of a datagram, and the frames inside it.
#![no_main]

use evencast_proto::wire::{Datagram, Frame};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    match Datagram::decode(bytes) {
        Some(Datagram::Hello(hello)) => assert!(bytes.starts_with(&hello.encode())),
        Some(Datagram::Sealed(envelope)) => assert!(bytes.starts_with(&envelope.encode())),
        Some(Datagram::OtherVersion { .. }) | None => {}
    }
    let mut rest = bytes;
    while let Some(frame) = Frame::decode(&mut rest) {
        let encoded = frame.to_bytes();
        assert_eq!(Frame::decode(&mut &encoded[..]).as_ref(), Some(&frame));
    }
});
