//! Takes one step with the library, and prints what it was told as JSON. The Python package's `test_every_client.py` runs
//! its cases through this.
//!
//!     one_step ENDPOINT '{"publish": {"text": "buy", "id": 7, "retry": false, "timeout_s": 30}}'
//!     one_step ENDPOINT '{"read": "cursor.json"}' [TOKEN_FILE CA_FILE]
//!
//! Commas separate several endpoints.

use std::path::PathBuf;
use std::time::Duration;

use evencast_client::{
    Cursor, Event, NodeId, OrderId, PublishError, Publisher, Start, Submission, Subscriber, Target, Trust,
};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Publish {
        text: String,
        id: u64,
        retry: bool,
        first_node: Option<NodeId>,
        timeout_s: f64,
        expires_in_s: Option<f64>,
    },
    /// From the cursor in that file, until the replay is over.
    Read(PathBuf),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place| std::env::args().nth(place).ok_or("it takes an endpoint and a step");
    let mut nodes = Vec::new();
    for endpoint in argument(1)?.split(',') {
        let mut node = Target::new(endpoint.parse()?);
        if let Ok(token) = argument(3) {
            let trust = Trust::from_file(argument(4)?)?;
            node = node.with_credential(std::fs::read_to_string(token)?.trim()).with_trust(trust);
        }
        nodes.push(node);
    }
    let target = nodes.into_iter().reduce(Target::or).expect("a split has a part");
    match serde_json::from_str(&argument(2)?)? {
        Step::Publish { text, id, retry, first_node, timeout_s, expires_in_s } => {
            let (id, order) =
                (OrderId(id.into()), Submission::new(text).with_timeout(Duration::from_secs_f64(timeout_s)));
            let order = if retry { order.retry_of(id) } else { order.with_id(id) };
            let order = first_node.into_iter().fold(order, Submission::with_node);
            let order =
                expires_in_s.into_iter().map(Duration::from_secs_f64).fold(order, Submission::expires_in);
            let publisher = Publisher::connect(target).await?;
            let outcome = match publisher.submit(order).await.confirmed().await {
                Ok(published) => json!({"type": "confirmed", "sequence": published.sequence}),
                Err(PublishError::Expired { sequence }) => json!({"type": "expired", "sequence": sequence}),
                Err(PublishError::Refused(reason)) => json!({"type": "refused", "reason": reason}),
                Err(PublishError::Unknown { .. }) => json!({"type": "unknown"}),
                Err(other) => return Err(other.into()),
            };
            println!("{outcome}");
        }
        Step::Read(path) => {
            let saved = path.exists().then(|| std::fs::read_to_string(&path)).transpose()?;
            let start = saved.as_deref().map(Cursor::load).transpose()?.map_or(Start::Beginning, Start::At);
            let mut subscriber = Subscriber::connect(target, start).await?;
            loop {
                match subscriber.next().await? {
                    Event::Live => break,
                    event => println!("{}", json!(event)),
                }
            }
            std::fs::write(path, subscriber.cursor().save_brief())?;
        }
    }
    Ok(())
}
