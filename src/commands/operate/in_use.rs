//! Whether a running daemon has taken up its config. SIGHUP has no answer, and the daemon may be of another release
//! than the command that finds the file valid.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use evencast_client::{Endpoint, Target};
use evencast_config::{Token, digest_of_tokens};
use serde::Deserialize;

use super::text::plain;

const PATIENCE: Duration = Duration::from_secs(5);
/// A daemon that does not say which tokens it has is given this long to act on the signal, before its silence counts.
const RELOAD_TIME: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(50);

/// The part of a node's, an archive's or a post's status that tells.
#[derive(Deserialize)]
struct Uptake {
    config_error: Option<String>,
    tokens_digest: Option<String>,
}

/// Takes what the config names. An answer shows that its credential is in use.
pub fn check(listen: &[Endpoint], credential: Option<String>, tokens: &[Token]) -> anyhow::Result<()> {
    let Some(endpoint) = listen.iter().find(|it| !matches!(it, Endpoint::Tls { .. })) else {
        eprintln!("warning: the daemon cannot be asked, since it listens only with TLS; its log tells");
        return Ok(());
    };
    let (target, digest) = (Target { credential, ..Target::new(endpoint.clone()) }, digest_of_tokens(tokens));
    let began = Instant::now();
    loop {
        let waited = began.elapsed();
        match ask(&target, &digest, waited) {
            Err(_) if waited < PATIENCE => sleep(ASK_EVERY),
            answer => return answer.context("the running daemon does not wholly use this config"),
        }
    }
}

fn ask(target: &Target, digest: &str, waited: Duration) -> anyhow::Result<()> {
    let Uptake { config_error, tokens_digest } = serde_json::from_str(&super::fetch(target, "/status")?)?;
    if let Some(why) = config_error {
        bail!("{}", plain(&why));
    }
    let is_taken_up = tokens_digest.map_or(waited >= RELOAD_TIME, |it| it == digest);
    ensure!(is_taken_up, "it has other tokens, since it has not been reloaded, or hangs");
    Ok(())
}
