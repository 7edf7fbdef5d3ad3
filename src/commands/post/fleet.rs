//! `evencast posts`.

use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use evencast_config::{
    NodeConfig, add_posts, checked_name, day_of, lend_posts, read_fleet, read_key, read_posts, renew_posts,
    revoke_post, revoked_posts, set_lenders, trust_venue_lenders,
};
use evencast_proto::post::{
    CHOSEN_LENDERS, Delegation, Fitness, FleetStatus, LenderStatus, Lending, PostStatus, needed_lenders,
};
use evencast_sys::host::clock;
use evencast_types::{PublicKey, WallTime};

use crate::commands::operate::files::VenueFiles;
use crate::commands::operate::setup::ConfigArg;
use crate::commands::operate::text::{counted, millis, plain, print, table};
use crate::commands::operate::{fetch, status};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
Examples:
  evencast posts
  evencast posts plan 24
  evencast posts add tokyo 192.0.2.9:7400 KEY
  evencast posts import fleet.toml
  evencast posts renew
  evencast posts revoke tokyo
  evencast posts lend
  evencast posts borrow acme bolt crane delta echo
  evencast posts borrow --from-venue

A running node takes up a change within a second or two. With no subcommand, the exit status is 1 if a
post cannot serve or has a queue in its link, if too few lenders lend, or if one withholds.";

#[derive(clap::Args)]
#[command(after_help = HELP, args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Print every field, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say at which sites a fleet of K should stand, and what each further post buys
    Plan(super::plan::Args),
    /// Let a post read this node's orders early, and send them
    Add {
        name: String,
        #[arg(value_name = "ADDRESS:PORT")]
        address: SocketAddrV4,
        /// As `evencast post init` printed it
        key: PublicKey,
        #[command(flatten)]
        term: Term,
    },
    /// Add every post of a fleet file that this node does not have yet
    Import {
        /// The entries that `evencast post init` wrote, one after another
        file: PathBuf,
        #[command(flatten)]
        term: Term,
    },
    /// Put off the end of a post's delegation, or of every post's
    Renew {
        name: Option<String>,
        #[command(flatten)]
        term: Term,
    },
    /// Send a post no more orders, and have every peer refuse its copies
    Revoke {
        name: String,
        #[command(flatten)]
        node: ConfigArg,
    },
    /// Let any member borrow this node's posts, or its own host if it has none
    Lend {
        /// Lend them no longer
        #[arg(long)]
        stop: bool,
        #[command(flatten)]
        node: ConfigArg,
    },
    /// Split each key among these members' posts. Most of them together could read early
    Borrow {
        /// Their names in the venue file. With none, this node stops borrowing
        lenders: Vec<String>,
        /// Trust whichever lenders the roster names, now or later, and use the nearest five
        #[arg(long, conflicts_with = "lenders")]
        from_venue: bool,
        #[command(flatten)]
        node: ConfigArg,
    },
}

#[derive(clap::Args)]
struct Term {
    /// The delegation ends at the start of the day, in UTC, that lies this many ahead
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
    #[command(flatten)]
    node: ConfigArg,
}

impl Term {
    fn end(&self) -> WallTime {
        clock::now().wall + Duration::from_hours(24) * self.days
    }
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let file = |node: &ConfigArg| NodeConfig::read(&node.config).map(|config| config.posts_file());
        let done = match self.action {
            Some(Action::Add { name, address, key, term }) => {
                add_posts(&file(&term.node)?, &[Delegation { name, key, address, expires: term.end() }])?;
                format!("added, until {}", day_of(term.end()))
            }
            Some(Action::Import { file: fleet, term }) => import(&fleet, &file(&term.node)?, term.end())?,
            Some(Action::Renew { name, term }) => {
                renew_posts(&file(&term.node)?, name.as_deref(), term.end())?;
                format!("renewed, until {} at least", day_of(term.end()))
            }
            Some(Action::Revoke { name, node }) => {
                revoke_post(&file(&node)?, &name)?;
                "revoked".into()
            }
            Some(Action::Lend { stop, node }) => {
                lend_posts(&file(&node)?, !stop)?;
                if stop { "no longer lending" } else { "lending" }.into()
            }
            Some(Action::Borrow { from_venue: true, node, .. }) => {
                borrow_from_venue(&NodeConfig::read(&node.config)?)?
            }
            Some(Action::Borrow { lenders, node, .. }) => borrow(&NodeConfig::read(&node.config)?, &lenders)?,
            Some(Action::Plan(plan)) => return plan.run().map(|()| ExitCode::SUCCESS),
            None => return self.show(),
        };
        print(&done)?;
        Ok(ExitCode::SUCCESS)
    }

    fn show(&self) -> anyhow::Result<ExitCode> {
        let status = status::parse(&fetch(&self.node.target()?, "/status")?)?;
        let fleet = &status.fleet;
        let error =
            status.posts_error.iter().map(|error| format!("The node keeps its old posts: {}", plain(error)));
        let lines: Vec<_> = error.chain(describe(fleet)).collect();
        print(&if self.json { serde_json::to_string(fleet)? } else { lines.join("\n") })?;
        let is_well = status.posts_error.is_none()
            && fleet
                .posts
                .iter()
                .all(|it| it.standing == Fitness::Fit && it.queue_us == 0 && !it.is_set_aside)
            && fleet.lenders.iter().all(|it| it.state != Lending::Withholds)
            && !fleet.peers_open_late
            && (fleet.lenders.is_empty() || fleet.is_borrowing || fleet.lenders_stand_by);
        Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn import(fleet: &Path, posts_file: &Path, expires: WallTime) -> anyhow::Result<String> {
    let (old, mut new) = (read_posts(posts_file)?.posts, read_fleet(fleet)?.posts);
    new.retain(|new| !old.iter().any(|old| (old.key, old.address) == (new.key, new.address)));
    let revoked = revoked_posts(posts_file)?;
    let left_out = match new.extract_if(.., |it| revoked.contains(&it.key)).count() {
        0 => String::new(),
        count => format!("; left out {}, which `posts add` would take back", counted(count, "revoked post")),
    };
    if new.is_empty() {
        return Ok(format!("this node has all those posts already{left_out}"));
    }
    new.iter_mut().for_each(|post| post.expires = expires);
    add_posts(posts_file, &new)?;
    Ok(format!("added {}, until {}{left_out}", counted(new.len(), "post"), day_of(expires)))
}

fn borrow(config: &NodeConfig, lenders: &[String]) -> anyhow::Result<String> {
    let roster = VenueFiles::of(config.clone()).newest()?.roster;
    let is_member =
        |name: &str| checked_name(name).is_ok_and(|name| roster.members().any(|it| it.name == name));
    if let Some(name) = lenders.iter().find(|name| !is_member(name)) {
        anyhow::bail!("no member is called {name:?}");
    }
    // The key file may be the service's alone to read.
    let key = read_key(&config.key_file).ok().map(|it| it.public());
    let me = roster.members().find(|it| key.is_some_and(|key| it.keys.contains(&key)));
    let is_me = |name: &String| checked_name(name).is_ok_and(|name| me.is_some_and(|it| it.name == name));
    anyhow::ensure!(
        !lenders.iter().any(is_me),
        "a node cannot lend to itself; name from 3 to 16 lenders besides it"
    );
    set_lenders(&config.posts_file(), lenders)?;
    Ok(match lenders.len() {
        0 => "no longer borrowing".into(),
        count => format!("borrowing; any {} of these together could read early", needed_lenders(count)),
    })
}

fn borrow_from_venue(config: &NodeConfig) -> anyhow::Result<String> {
    let count = VenueFiles::of(config.clone()).newest()?.roster.lenders().len();
    anyhow::ensure!(count > 0, "the roster names no lenders; `evencast venue lenders` names them");
    trust_venue_lenders(&config.posts_file())?;
    Ok(format!(
        "borrowing from the nearest; any {} of the venue's {count} lenders together could read early",
        needed_lenders(count.min(CHOSEN_LENDERS))
    ))
}

fn describe(fleet: &FleetStatus) -> Vec<String> {
    let mut lines = Vec::new();
    if !fleet.lenders.is_empty() {
        let row = |it: &LenderStatus| {
            let out = if it.posts_out > 0 { format!(" ({} out)", it.posts_out) } else { String::new() };
            let crowded = if it.is_crowded { ", and is crowded" } else { "" };
            [
                it.name.clone(),
                it.lead_us.map_or("-".into(), |us| millis(us.into())),
                format!("{}{out}{crowded}", it.state),
            ]
        };
        lines.push(table(
            [["LENDER", "LEAD", "STATE"].map(String::from)].into_iter().chain(fleet.lenders.iter().map(row)),
        ));
        let state = if fleet.is_borrowing {
            "splits its keys among them"
        } else if !fleet.posts.is_empty() {
            "sends through its own posts, and turns to them when they would do better"
        } else if fleet.lenders_stand_by {
            "sends by itself, and turns to them when a queue in its uplink would do more harm"
        } else {
            "cannot borrow, so it halves its round trips"
        };
        lines.push(format!("\nThis node {state}. Its clock: {}.", fleet.clock));
        if fleet.peers_open_late {
            lines.push(
                "Late: many peers say that its batches, or the shares that open them, do not come in time."
                    .into(),
            );
        }
    } else if fleet.posts.is_empty() {
        lines.push("This node has no posts, so it halves its round trips.".into());
    }
    if !fleet.posts.is_empty() {
        let heading =
            ["NAME", "ADDRESS", "STATE", "CLOCK", "HAUL", "HELD", "PEERS", "LONGEST LEG", "EXPIRES"]
                .map(String::from);
        lines.push(table([heading].into_iter().chain(fleet.posts.iter().map(row))));
        lines.push(format!(
            "\nThis node serves {} itself. Its clock: {}.",
            counted(fleet.own_peers, "peer"),
            fleet.clock
        ));
    }
    if fleet.uplink_queue_us > 0 {
        lines
            .push(format!("Its uplink has lately held a queue of {}.", millis(fleet.uplink_queue_us.into())));
    }
    if fleet.lends && fleet.posts.is_empty() {
        lines.push(format!("It lends its own host. Its clock: {}.", fleet.clock));
    }
    let late = [
        (
            fleet.late_for_a_fault,
            "a post that may be nearer is out, behind a queue or still timing them; mend it or revoke it",
        ),
        (fleet.late_for_a_clock, "the clock of their host is loose or has moved; run `doctor` there"),
        (
            fleet.late_for_a_queue,
            "their post's link holds a queue; give the post a router with no other tenant",
        ),
        (fleet.late_for_a_slow_post, "their post sends late; give it a quicker link or cores of its own"),
        (fleet.late_as_unlisted, "no post is near, and the venue file does not pin their subnets"),
        (fleet.late_as_unreached, "they do not hear their post; a firewall may drop its address"),
        (fleet.late_as_lopsided, "their way back is a detour; a post at their provider would mend it"),
        (
            fleet.late_as_far,
            "their legs are longer than the fleet credits; a post at their provider would mend it",
        ),
        (fleet.late_as_rough, "their post is still timing them"),
    ];
    let late = late.into_iter().filter(|(peers, _)| *peers > 0);
    lines.extend(late.map(|(peers, why)| format!("Late: {}, since {why}.", counted(peers, "peer"))));
    if fleet.lenders.is_empty() || !fleet.posts.is_empty() {
        lines.push("`evencast posts plan K` says where the next posts should stand.".into());
    }
    lines
}

fn row(post: &PostStatus) -> [String; 9] {
    let standing_in = (post.stands_in_for > 0).then(|| format!(" ({} as stand-in)", post.stands_in_for));
    [
        post.name.clone(),
        post.address.to_string(),
        if let Some(neighbour) = post.neighbour.as_ref().filter(|_| post.is_set_aside) {
            format!("unused, since {} shares its router", plain(neighbour))
        } else if post.joining && post.standing == Fitness::Fit {
            "joining".into()
        } else if post.standing == Fitness::Fit && post.queue_us > 0 {
            format!("behind a queue of {}", millis(post.queue_us.into()))
        } else {
            post.standing.to_string()
        },
        match (post.haul_us, post.clock_moved_us) {
            (None, _) => "-".into(),
            (_, us @ ..0) => format!("{}, but has fallen {} us behind", post.clock, -us),
            _ => post.clock.to_string(),
        },
        post.haul_us.map_or("-".into(), |us| millis(us.max(0) as u64)),
        post.held_us.map_or("-".into(), |us| millis(us.into())),
        format!("{}{}", post.peers, standing_in.unwrap_or_default()),
        millis(post.longest_leg_us.into()),
        day_of(WallTime::ZERO + Duration::from_secs(post.expires_s)).to_string(),
    ]
}
