//! `evencast usage`.

use anyhow::Context;
use evencast_api::Usage;
use evencast_node::status::Status;

use super::fetch;
use super::text::{print, table};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
It lists the twenty firms whose batches have brought this node the most bytes in the last few seconds. PART is a firm's
part of all orders. Under load, the busiest are held to rates in proportion to their SHARE, which the signers set
with `evencast venue share`.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// Print a JSON array
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let status: Option<Status> = serde_json::from_str(&fetch(&self.node.target()?, "/status")?).ok();
        let firms = status
            .and_then(|it| it.totals.usage)
            .context("that is an archive, or a node of an earlier release")?;
        let row = |it: &Usage| {
            let [orders, batches, kb] =
                [it.orders_per_s, it.batches_per_s, it.bytes_per_s / 1e3].map(|it| format!("{it:.1}"));
            [
                it.firm.to_string(),
                it.name.clone(),
                orders,
                batches,
                kb,
                format!("{:.0}%", it.part * 100.0),
                it.share.to_string(),
            ]
        };
        let heading = ["FIRM", "NAME", "ORDERS/S", "BATCHES/S", "KB/S", "PART", "SHARE"].map(String::from);
        print(&if self.json {
            serde_json::to_string(&firms)?
        } else {
            table([heading].into_iter().chain(firms.iter().map(row)))
        })?;
        Ok(())
    }
}
