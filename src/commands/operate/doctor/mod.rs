//! `evencast doctor`.

mod host;
mod network;
mod posts;
mod site;
mod sounding;
mod uplink;

pub use posts::of_post;

use std::process::ExitCode;

use super::service;
use super::setup::{ConfigArg, NodeFiles};
use super::text::{print, table};

const HELP: &str = "\
Example:
  sudo evencast doctor --config /etc/evencast/node.toml

It learns most while the node is running. With CAP_NET_RAW, which root has, it also finds whether this host,
a NAT or the provider drops packets. It sends them only towards two members, and to the routers of its own site.
The exit status is 1 if any check fails.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(flatten)]
    node: ConfigArg,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Grade {
    Good,
    /// It cannot be told from here, or not yet.
    Unknown,
    /// The node will run, but less well.
    Warning,
    Failure,
}

#[derive(Debug)]
struct Finding {
    grade: Grade,
    seen: String,
    fix: Option<String>,
}

impl Grade {
    fn seen(self, seen: impl Into<String>) -> Finding {
        Finding { grade: self, seen: seen.into(), fix: None }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Good => "ok",
            Self::Unknown => "?",
            Self::Warning => "WARN",
            Self::Failure => "FAIL",
        }
    }
}

impl Finding {
    fn fix(self, fix: impl Into<String>) -> Self {
        Self { fix: Some(fix.into()), ..self }
    }
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let files = NodeFiles::read(&self.node.config);
        let running = files.as_ref().ok().and_then(NodeFiles::status);
        let running = running.as_ref();
        let of_files = match &files {
            Ok(files)
                if let Err(error) = service::check_readable(&self.node.config, files.config.files()) =>
            {
                Grade::Failure.seen(format!("{error:#}"))
            }
            Ok(_) if let Some(error) = running.and_then(|status| status.roster_error.as_ref()) => {
                Grade::Failure
                    .seen(format!("the node does not use this venue file: {error}"))
                    .fix("mend the file")
            }
            Ok(_) if let Some(error) = running.and_then(|status| status.config_error.as_ref()) => {
                Grade::Warning.seen(format!("the node does not wholly use this config: {error}"))
            }
            Ok(files)
                if let Some((expiry, warning)) =
                    files.certificate_expiry().and_then(|it| Some((it, it.warning()?))) =>
            {
                if expiry.has_passed() { Grade::Failure } else { Grade::Warning }.seen(warning)
            }
            Ok(files) => Grade::Good.seen(files.summary()),
            Err(error) => Grade::Failure.seen(format!("{error:#}")).fix(
                "mend the file; `evencast keygen`, `evencast venue` and `evencast config` write new ones",
            ),
        };
        let mut findings = vec![
            ("files", Ok(of_files)),
            ("capabilities", Ok(host::capabilities(running.is_some()))),
            ("socket buffers", host::socket_buffers()),
            ("timer", Ok(host::timer())),
            ("clock", host::clock()),
        ];
        if let Ok(files) = &files {
            let network = network::Network::look(files, running);
            let (public, bind) = (files.member.address, files.config.bind);
            let interface =
                evencast_node::interface_towards_peers(&files.roster, public, bind.unwrap_or(public));
            findings.extend([
                ("link speed", Ok(host::link_speed(&files.config.sender, interface))),
                ("disk", Ok(host::disk(&files.config, running))),
                ("firewall, UDP", Ok(network.udp())),
                ("firewall, ICMP", Ok(network.icmp())),
            ]);
            findings.extend(network.source_ports().map(|finding| ("source ports", Ok(finding))));
            if let Some(listed) = files.roster.site(files.member.id) {
                findings.extend(site::listed(files, listed, network.sounding.as_ref().ok()));
            }
            let fleet = running.map(|status| &status.fleet);
            findings.push(("uplink", Ok(uplink::shared(&files.roster, files.member.id, fleet))));
            findings.push(("distance", site::distance(files, running)));
            let fleet = posts::fleet(&files.config.posts_file(), fleet);
            findings.extend(fleet.map(|finding| ("posts", Ok(finding))));
        }
        conclude(findings)
    }
}

fn conclude(findings: Vec<(&str, std::io::Result<Finding>)>) -> anyhow::Result<ExitCode> {
    let (mut rows, mut exit) = (Vec::new(), ExitCode::SUCCESS);
    for (check, finding) in findings {
        let Finding { grade, seen, fix } =
            finding.unwrap_or_else(|error| Grade::Unknown.seen(format!("cannot be checked: {error}")));
        rows.push([grade.label().to_owned(), check.to_owned(), seen]);
        rows.extend(fix.map(|fix| [String::new(), String::new(), format!("-> {fix}")]));
        if grade == Grade::Failure {
            exit = ExitCode::FAILURE;
        }
    }
    print(&table(rows))?;
    Ok(exit)
}
