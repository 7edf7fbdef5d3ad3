//! How ids and bytes are written in JSON.

use base64::Engine;
use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use evencast_types::OrderId;
use serde::Serializer;
use serde::ser::SerializeMap;

pub(crate) fn hex_id<S: Serializer>(id: &OrderId, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&format_args!("{:032x}", id.0))
}

pub(crate) fn base64_bytes<S: Serializer>(bytes: &Bytes, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&Base64Display::new(bytes, &STANDARD))
}

pub(crate) fn order_body<S: Serializer>(bytes: &Bytes, out: S) -> Result<S::Ok, S::Error> {
    let mut fields = out.serialize_map(Some(1))?;
    match std::str::from_utf8(bytes) {
        Ok(text) => fields.serialize_entry("text", text)?,
        Err(_) => fields.serialize_entry("base64", &STANDARD.encode(bytes))?,
    }
    fields.end()
}
