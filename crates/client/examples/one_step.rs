//! Takes one step with the library, and prints what it was told as JSON. The scenarios in clients/python/tests run through
//! this, and `every_client.py` there describes the steps.
//!
//!     one_step ENDPOINT '{"publish": {"text": "buy", "id": 7, "retry": false, "timeout_s": 30}}'
//!     one_step ENDPOINT '{"tape": {"start": 0, "prefixes": []}}' [TOKEN_FILE CA_FILE]
//!
//! Commas separate several endpoints.

use std::path::PathBuf;
use std::time::Duration;

use evencast_client::{
    Cursor, Event, NodeId, OrderId, Pending, Prefixes, PublishError, Publisher, Selection, Start, Submission,
    Subscriber, Tape, TapeMessage, Target, Trust, WallTime, Writer, WriterOptions,
};
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::time::Instant;

type Failure = Box<dyn std::error::Error>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Publish {
        text: String,
        id: u64,
        retry: bool,
        first_node: Option<NodeId>,
        #[serde(flatten)]
        terms: Terms,
    },
    Write {
        writer: Option<Name>,
        #[serde(flatten)]
        terms: Terms,
    },
    Subscribe(Subscription),
    Tape {
        start: Option<u64>,
        since_ns: Option<u64>,
        prefixes: Vec<String>,
    },
}

#[derive(Deserialize)]
struct Terms {
    timeout_s: f64,
    expires_in_s: Option<f64>,
}

#[derive(Deserialize)]
struct Name {
    name: String,
    lease_s: f64,
    standby: bool,
    /// A standby has none.
    timeout_s: Option<f64>,
}

#[derive(Deserialize)]
struct Subscription {
    start: String,
    prefixes: Vec<String>,
    cursor: Option<PathBuf>,
    #[serde(default)]
    until_live: bool,
    resume_every: Option<usize>,
    beside: Option<Name>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let outcome = run().await.inspect_err(|error| eprintln!("{error}"));
    // A read of standard input would keep the runtime from ending.
    std::process::exit(outcome.is_err().into())
}

async fn run() -> Result<(), Failure> {
    let argument = |place| std::env::args().nth(place).ok_or("it takes an endpoint and a step");
    let mut nodes = Vec::new();
    for endpoint in argument(1)?.split(',') {
        let mut node = Target::new(endpoint.parse()?);
        if let Ok(token) = argument(3) {
            node = node.with_credential(std::fs::read_to_string(token)?.trim());
        }
        if let Ok(file) = argument(4) {
            node = node.with_trust(Trust::from_file(file)?);
        }
        nodes.push(node);
    }
    let target = nodes.into_iter().reduce(Target::or).expect("a split has a part");
    match serde_json::from_str(&argument(2)?)? {
        Step::Publish { text, id, retry, first_node, terms } => {
            let (id, order) = (OrderId(id.into()), terms.submission(text));
            let order = if retry { order.retry_of(id) } else { order.with_id(id) };
            let order = first_node.into_iter().fold(order, Submission::with_node);
            let publisher = Publisher::connect(target).await?;
            tell_outcome(publisher.submit(order).await).await;
            Ok(())
        }
        Step::Write { writer: Some(name), terms } => write(&*name.open(target).await?, terms).await,
        Step::Write { writer: None, terms } => write(&Publisher::connect(target).await?, terms).await,
        Step::Subscribe(subscription) => subscription.take(target).await,
        Step::Tape { start, since_ns, prefixes } => {
            let selection =
                Selection { since: since_ns.map(WallTime::from_nanos), prefixes: Prefixes::new(prefixes)? };
            let mut tape = Tape::select(target, start, selection).await?;
            until_input_ends(async {
                loop {
                    println!("{}", json!(TapeMessage::Block(tape.next().await?)));
                }
            })
            .await
        }
    }
}

async fn until_input_ends(work: impl Future<Output = Result<(), Failure>>) -> Result<(), Failure> {
    let mut input = BufReader::new(stdin()).lines();
    tokio::select! {
        outcome = work => outcome,
        _ = input.next_line() => Ok(()),
    }
}

async fn write(publisher: &Publisher, terms: Terms) -> Result<(), Failure> {
    let (sent, mut pending) = tokio::sync::mpsc::unbounded_channel();
    let telling = tokio::spawn(async move {
        while let Some(order) = pending.recv().await {
            tell_outcome(order).await;
        }
    });
    let mut input = BufReader::new(stdin()).lines();
    while let Some(text) = input.next_line().await? {
        sent.send(publisher.submit(terms.submission(text)).await).map_err(|_| "the telling has ended")?;
    }
    drop(sent);
    Ok(telling.await?)
}

async fn tell_outcome(order: Pending) {
    let id = format!("{:032x}", order.id().0);
    let outcome = match order.confirmed().await {
        Ok(published) => json!({"type": "confirmed", "id": id, "sequence": published.sequence}),
        Err(PublishError::Expired { sequence }) => json!({"type": "expired", "sequence": sequence}),
        Err(PublishError::Refused(reason)) => json!({"type": "refused", "reason": reason}),
        Err(PublishError::Unknown { .. }) => json!({"type": "unknown"}),
        Err(PublishError::Fenced) => json!({"type": "fenced"}),
        Err(PublishError::NotSent | PublishError::ChosenId) => json!({"type": "not_sent"}),
    };
    println!("{outcome}");
}

impl Terms {
    fn submission(&self, text: String) -> Submission {
        let order = Submission::new(text).with_timeout(Duration::from_secs_f64(self.timeout_s));
        self.expires_in_s.into_iter().map(Duration::from_secs_f64).fold(order, Submission::expires_in)
    }
}

impl Name {
    async fn open(&self, target: Target) -> Result<Writer, Failure> {
        let options = WriterOptions { lease: Duration::from_secs_f64(self.lease_s), standby: self.standby };
        let deadline = self.timeout_s.map(|it| Instant::now() + Duration::from_secs_f64(it));
        Ok(Writer::begin_by(target, self.name.parse()?, options, deadline).await?.1.await?)
    }
}

impl Subscription {
    async fn take(self, target: Target) -> Result<(), Failure> {
        let saved = self.cursor.as_ref().filter(|it| it.exists()).map(std::fs::read_to_string).transpose()?;
        let first = if self.start == "now" { Start::Now } else { Start::Beginning };
        let start = saved.as_deref().map(Cursor::load).transpose()?.map_or(first, Start::At);
        let mut subscriber = self.connect(&target, start).await?;
        until_input_ends(self.follow(&target, &mut subscriber)).await?;
        Ok(self.cursor.map_or(Ok(()), |path| std::fs::write(path, subscriber.cursor().save_brief()))?)
    }

    async fn connect(&self, target: &Target, start: Start) -> Result<Subscriber, Failure> {
        Ok(Subscriber::select(target.clone(), start, Prefixes::new(self.prefixes.clone())?).await?)
    }

    async fn follow(&self, target: &Target, subscriber: &mut Subscriber) -> Result<(), Failure> {
        let writer = match &self.beside {
            Some(name) => Some(name.open(target.clone()).await?),
            None => None,
        };
        for count in 1.. {
            let event = subscriber.next().await?;
            println!("{}", json!(event));
            match (event, &writer) {
                (Event::Live, _) if self.until_live => break,
                (Event::Live, Some(writer)) => {
                    tell_outcome(writer.submit(Submission::new("after")).await).await
                }
                (_, Some(_)) if count % 50 == 0 => std::thread::sleep(Duration::from_millis(100)),
                _ => {}
            }
            if self.resume_every.is_some_and(|it| count % it == 0) {
                *subscriber =
                    self.connect(target, Start::At(Cursor::load(&subscriber.cursor().save())?)).await?;
            }
        }
        Ok(())
    }
}
