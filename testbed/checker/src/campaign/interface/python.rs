//! A Python process for each client. `trader.py` says what passes between them.

use std::collections::HashMap;
use std::process::Stdio;

use anyhow::{Context, bail};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use evencast_client::{Event, Message, Positions, Start, Target};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot};

use super::super::workload::Order;
use super::json;
use crate::record::Step;

type Output = Lines<BufReader<ChildStdout>>;

fn spawn(role: &str, target: &Target) -> anyhow::Result<(Child, ChildStdin, Output)> {
    let mut child = Command::new("python3")
        .args(["-c", include_str!("trader.py"), role, &target.endpoint.to_string()])
        .envs(target.credential.iter().map(|credential| ("CREDENTIAL", credential)))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("starting python3")?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    Ok((child, input, BufReader::new(output).lines()))
}

async fn hear(output: &mut Output) -> anyhow::Result<Value> {
    Ok(serde_json::from_str(&output.next_line().await?.context("the Python client has ended")?)?)
}

pub struct Reader {
    _child: Child,
    input: Option<ChildStdin>,
    output: Output,
    pub first_positions: Positions,
    saved: String,
}

impl Reader {
    pub async fn start(target: &Target, start: Start) -> anyhow::Result<Box<Self>> {
        let (child, mut input, mut output) = spawn("subscribe", target)?;
        let start = match start {
            Start::Now => r#""now""#.into(),
            Start::Beginning => r#""beginning""#.into(),
            Start::At(cursor) => cursor.save(),
        };
        input.write_all(format!("{start}\n").as_bytes()).await?;
        let Some(Message::Subscribed { cursor }) = json::message(&hear(&mut output).await?)? else {
            bail!("the Python client did not subscribe");
        };
        let (input, saved) = (Some(input), String::new());
        Ok(Box::new(Self { _child: child, input, output, first_positions: cursor, saved }))
    }

    pub async fn next(&mut self) -> Option<Event> {
        loop {
            let object = hear(&mut self.output).await.ok()?;
            if object["type"] == "saved" {
                self.saved = object["cursor"].to_string();
            } else if let Some(Message::Event(event)) = json::message(&object).expect("trader.py wrote it") {
                return Some(event);
            }
        }
    }

    pub async fn stop(mut self: Box<Self>, see: impl Fn(&Event)) -> String {
        self.input = None;
        while let Some(event) = self.next().await {
            see(&event);
        }
        self.saved
    }
}

/// The order's number if it was accepted, and its outcome.
type Attempted = (Option<u64>, Step);

#[derive(Clone)]
pub struct Writer(mpsc::UnboundedSender<(Value, oneshot::Sender<Attempted>)>);

impl Writer {
    pub async fn start(target: &Target) -> anyhow::Result<Self> {
        let (child, mut input, mut output) = spawn("publish", target)?;
        hear(&mut output).await?;
        let (writer, mut orders) = mpsc::unbounded_channel::<(Value, oneshot::Sender<Attempted>)>();
        tokio::spawn(async move {
            let (_child, mut open) = (child, HashMap::new());
            for turn in 0u64.. {
                tokio::select! {
                    Some((order, answer)) = orders.recv() => {
                        open.insert(turn, answer);
                        input.write_all(format!("{}\n", json!([turn, order])).as_bytes()).await?;
                    }
                    line = hear(&mut output) => {
                        let (turn, answer): (u64, Attempted) = serde_json::from_value(line?)?;
                        let _ = open.remove(&turn).context("two answers to one order")?.send(answer);
                    }
                }
            }
            anyhow::Ok(())
        });
        Ok(Self(writer))
    }

    pub async fn publish(&self, order: &Order, is_retry: bool, say: impl Fn(Step)) -> Step {
        let (id, bytes) = (format!("{:x}", order.ticket.id.0), STANDARD.encode(&order.bytes));
        let (sender, answer) = oneshot::channel();
        let _ = self.0.send((json!([id, bytes, is_retry]), sender));
        let (accepted, outcome) = answer.await.expect("the Python publisher answers every order");
        accepted.map(Step::Accepted).into_iter().for_each(say);
        outcome
    }
}
