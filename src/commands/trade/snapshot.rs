//! `evencast snapshot`: attests, compares and restores the state of an engine.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{Attestations, EngineName, Publisher, Snapshot, Tape};

use super::{NodeArgs, unless_closed};

const NONE_FOUND: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Publish the hash of a file that holds your engine's state after a block. It needs the scopes `read` and `attest`
    Attest {
        engine: EngineName,
        file: PathBuf,
        /// The last block that the engine has applied
        #[arg(long)]
        block: u64,
        /// Also put the file in this folder, such as `snapshots` in an archive's data directory. The last eight stay
        /// there, and the newest that the clerks attest
        #[arg(long, value_name = "FOLDER")]
        keep: Option<PathBuf>,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Print the latest attestations: the block, the SHA-256, how many clerks attest it, and which members do
    ///
    /// It exits with 1 if two for one block differ.
    List {
        engine: EngineName,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Fetch the newest snapshot that over a third of the clerks attest, and print its block and that block's hash
    ///
    /// It exits with 3 if they have attested none lately.
    Restore {
        engine: EngineName,
        /// It must not exist yet
        file: PathBuf,
        #[command(flatten)]
        node: NodeArgs,
    },
}

impl Args {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        let say = |line: String| unless_closed(writeln!(io::stdout(), "{line}"));
        match self {
            Self::Attest { engine, file, block, keep, node } => {
                let bytes = fs::read(&file).with_context(|| file.display().to_string())?;
                let next = node.explain(Tape::connect(node.target()?, None).await)?.cursor();
                anyhow::ensure!(block < next, "the node's tape has not come to block {block}");
                let mut tape = node.explain(Tape::connect(node.target()?, Some(block)).await)?;
                let snapshot = Snapshot::new(engine, block, node.explain(tape.next().await)?.hash, bytes);
                if let Some(folder) = &keep {
                    snapshot.keep(folder).with_context(|| folder.display().to_string())?;
                }
                let publisher = node.explain(Publisher::connect(node.target()?).await)?;
                publisher.publish(snapshot.attestation.to_order()).await?;
                say(format!("attested {} after block {block}", snapshot.attestation.name))?;
                if let Some(folder) = keep {
                    snapshot
                        .prune(&folder, &node.target()?)
                        .await
                        .context("cannot delete older snapshots")?;
                }
            }
            Self::List { engine, node } => {
                let mut all = Attestations::begin(&node.target()?, engine).await?;
                // The attestations of the earliest block that is found may have come in two stretches.
                while all.found.is_empty() && all.read_earlier().await? {}
                all.read_earlier().await?;
                for (it, members) in &all.found {
                    let members = Vec::from_iter(members.iter().map(ToString::to_string)).join(",");
                    let (sha256, (attesting, clerks)) = (hex::encode(it.name.sha256), all.backing(it));
                    say(format!("{} {sha256} {attesting}/{clerks} {members}", it.block))?;
                }
                let blocks = Vec::from_iter(all.found.keys().map(|it| (it.block, it.hash)));
                if let Some(pair) = blocks.windows(2).rfind(|it| it[0] == it[1]) {
                    anyhow::bail!("the engines differ after block {}", pair[0].0);
                }
            }
            Self::Restore { engine, file, node } => {
                anyhow::ensure!(!file.exists(), "{} exists already", file.display());
                let Some(Snapshot { attestation, bytes }) =
                    Snapshot::restore(&node.target()?, engine).await?
                else {
                    eprintln!(
                        "evencast: no snapshot of {engine} has lately been attested by over a third of the clerks"
                    );
                    return Ok(NONE_FOUND.into());
                };
                let folder = file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
                let mut draft = tempfile::NamedTempFile::new_in(folder)?;
                draft.write_all(&bytes).and_then(|()| draft.as_file().sync_all())?;
                draft.persist_noclobber(&file)?;
                say(format!("{} {}", attestation.block, attestation.hash))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
