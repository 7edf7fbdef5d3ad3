//! The WebSocket has no library, and its clients must follow the rules that the libraries do. So the Rust library
//! talks to a bridge, which says the same to the node in JSON.

use std::sync::Arc;

use bytes::{Buf, BytesMut};
use evencast_client::{Endpoint, Target, binary};
use futures_util::{SinkExt, StreamExt};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use super::json;

pub struct Bridge {
    directory: TempDir,
}

impl Bridge {
    pub fn open(node: Target) -> std::io::Result<Self> {
        let (directory, node) = (tempfile::tempdir()?, Arc::new(node));
        let listener = UnixListener::bind(directory.path().join("bridge"))?;
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(dial(client, node.clone()));
            }
        });
        Ok(Self { directory })
    }

    pub fn target(&self) -> Target {
        Target::new(Endpoint::Unix(self.directory.path().join("bridge")))
    }
}

async fn dial(client: UnixStream, node: Arc<Target>) -> anyhow::Result<()> {
    let (reader, writer) = evencast_client::dial(&node.endpoint, &node.trust).await?;
    carry(client, tokio::io::join(reader, writer), &node).await
}

/// Until either side ends.
async fn carry(
    mut client: UnixStream,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    node: &Target,
) -> anyhow::Result<()> {
    let mut upgrade = "ws://localhost/v1/stream".into_client_request()?;
    if let Some(credential) = &node.credential {
        upgrade.headers_mut().insert("Authorization", format!("Bearer {credential}").parse()?);
    }
    let (mut to_node, mut from_node) = tokio_tungstenite::client_async(upgrade, stream).await?.0.split();
    let (mut from_client, mut to_client) = client.split();
    let requests = async {
        let mut input = BytesMut::zeroed(binary::PREAMBLE.len());
        from_client.read_exact(&mut input).await?;
        input.advance(binary::PREAMBLE.len());
        while from_client.read_buf(&mut input).await? > 0 {
            while let Some(frame) = binary::split_frame(&mut input)? {
                if let Some(request) = json::request(&binary::decode_request(frame)?) {
                    // The node may have gone, and what it said before is still worth reading.
                    let _ = to_node.send(Message::text(request.to_string())).await;
                }
            }
            input.reserve(1 << 14);
        }
        Ok(())
    };
    let answers = async {
        while let Some(message) = from_node.next().await {
            let Message::Text(text) = message? else { continue };
            let parsed = serde_json::from_str(&text).map_err(Into::into).and_then(|it| json::message(&it));
            let parsed = parsed.inspect_err(|error| eprintln!("a WebSocket said {text}: {error:#}"))?;
            let mut frame = Vec::new();
            parsed.inspect(|message| binary::encode_message(message, &mut frame));
            to_client.write_all(&frame).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = requests => ended,
        ended = answers => ended,
    }
}
