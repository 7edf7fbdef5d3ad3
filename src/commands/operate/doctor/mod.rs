//! `evencast doctor`.

mod host;
mod network;
mod posts;

pub use posts::of_post;

use std::process::ExitCode;

use evencast_client::Target;
use evencast_node::status::Status;

use super::setup::{ConfigArg, NodeFiles};
use super::text::{print, table};
use super::{fetch, status};

const HELP: &str = "\
Example:
  sudo -u evencast evencast doctor --config /etc/evencast/node.toml

Run it as the node's own user. It learns most while the node is running, since only peers can say
whether they can prove this host's distance. It sends packets only towards members of the roster.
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
        let running = files.as_ref().ok().and_then(status_of);
        let running = running.as_ref();
        let of_files = match &files {
            Ok(_) if let Some(error) = running.and_then(|status| status.roster_error.as_ref()) => {
                Grade::Failure
                    .seen(format!("the node does not use this venue file: {error}"))
                    .fix("mend the file")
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
            findings.extend([
                ("disk", Ok(host::disk(&files.config, running))),
                ("firewall, UDP", network::udp(files, running)),
                ("firewall, ICMP", network::icmp(files, running)),
                ("distance", network::distance(files, running)),
            ]);
            let fleet = posts::fleet(&files.config.posts_file(), running.map(|status| &status.fleet));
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

/// The status of the node that these files describe, if it is running.
fn status_of(files: &NodeFiles) -> Option<Status> {
    let ask = |endpoint: &evencast_client::Endpoint| {
        let target = Target { credential: files.credential.clone(), ..Target::new(endpoint.clone()) };
        status::parse(&fetch(&target, "/status").ok()?).ok()
    };
    let mut answers = files.config.api.listen.iter().filter_map(ask);
    answers.find(|status| status.node == files.member.id && status.venue == files.roster.name())
}
