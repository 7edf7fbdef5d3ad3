//! `evencast posts plan`.

use anyhow::ensure;
use evencast_proto::post::siting::{Exposed, Reach, Site, SiteReport, Siting, Step, exposed, surplus};
use serde_json::json;

use crate::commands::operate::fetch;
use crate::commands::operate::text::{counted, millis, plain, print, table};
use crate::commands::trade::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// How many posts the fleet is to have, with those that stand already. If more stand, it says which to give up
    #[arg(value_name = "K", value_parser = clap::value_parser!(u8).range(1..=127))]
    size: u8,
    /// Print the plan as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let report: SiteReport = serde_json::from_str(&fetch(&self.node.target()?, "/sites")?)?;
        ensure!(
            report.sites.iter().any(Site::is_timed),
            "this node has timed no member's site yet; `evencast peers` says why"
        );
        let mut siting = Siting::new(&report.sites, report.credit_us);
        let now = (report.posts > 0).then(|| siting.reach());
        let steps = siting.plan(usize::from(self.size).saturating_sub(report.posts), |site| {
            report.post_sites.contains(&Some(site.router))
        });
        let spare = surplus(&report.sites, &report.post_sites, self.size.into(), report.credit_us);
        print(&if self.json {
            as_json(&report, now, &steps, &spare)
        } else {
            self.describe(&report, now, &steps, &spare)
        })?;
        Ok(())
    }

    fn describe(
        &self,
        report: &SiteReport,
        now: Option<Reach>,
        steps: &[Step],
        spare: &[(usize, Reach)],
    ) -> String {
        let reach = |it: Reach| [it.late_members.to_string(), millis(it.p99_leg_us.into())];
        let standing = now.map(|now| {
            let [late, leg] = reach(now);
            [report.posts.to_string(), "(those that stand)".into(), "-".into(), "-".into(), late, leg]
        });
        let rows = steps.iter().zip(report.posts + 1..).map(|(step, number)| {
            let (site, [late, leg]) = (&report.sites[step.site], reach(step.reach));
            let beside = plain(&report.names[step.site]);
            [number.to_string(), site.router.to_string(), beside, site.members.len().to_string(), late, leg]
        });
        let heading =
            ["POSTS", "AT THE SITE OF", "BESIDE", "MEMBERS", "STILL LATE", "LEG, P99"].map(String::from);
        let mut lines = vec![table([heading].into_iter().chain(standing).chain(rows)), String::new()];
        if !spare.is_empty() {
            let rows = spare.iter().map(|&(post, left)| {
                let [late, leg] = reach(left);
                [plain(&report.post_names[post]), late, leg]
            });
            lines.push(table(
                [["GIVE UP", "THEN LATE", "LEG, P99"].map(String::from)].into_iter().chain(rows),
            ));
        }
        let twins = exposed(&report.sites, &report.post_sites);
        if spare.is_empty() && !twins.is_empty() {
            let rows = twins.iter().map(|it| {
                [
                    plain(&report.post_names[it.post]),
                    report.sites[it.site].router.to_string(),
                    it.members.to_string(),
                ]
            });
            let heading = ["ADD A TWIN OF", "AT THE SITE OF", "MEMBERS OF OTHER SITES"].map(String::from);
            lines.push(table([heading].into_iter().chain(rows)));
            lines.push(
                "A member of such a site can delay all that its post sends to the others. A twin has the same city \
                 and upstreams, and a border router that no member shares."
                    .into(),
            );
        }
        if report.posts + steps.len() < self.size.into() {
            lines.push("No further post would shorten any leg.".into());
        }
        let round = Siting::round(report.posts);
        if steps.len() > round {
            lines.push(format!(
                "Legs from a post that does not stand yet are guesses. Rent the first {round}, give them ten \
                 minutes to time the sites, and plan again."
            ));
        }
        let untimed: usize = report.sites.iter().filter(|it| !it.is_timed()).map(|it| it.members.len()).sum();
        if untimed > 0 {
            lines.push(format!(
                "The plan leaves out {} whose sites are not timed.",
                counted(untimed, "member")
            ));
        }
        lines.join("\n").trim_end().into()
    }
}

fn as_json(report: &SiteReport, now: Option<Reach>, steps: &[Step], spare: &[(usize, Reach)]) -> String {
    let post = |step: &Step| {
        let Site { router, members, .. } = &report.sites[step.site];
        json!({ "router": router, "beside": report.names[step.site], "members": members, "reach": step.reach })
    };
    let next: Vec<_> = steps.iter().map(post).collect();
    let spare: Vec<_> = spare
        .iter()
        .map(|&(post, reach)| json!({ "name": report.post_names[post], "reach": reach }))
        .collect();
    let twin = |Exposed { post, site, members }| json!({ "name": report.post_names[post], "router": report.sites[site].router, "members": members });
    let twins: Vec<_> = exposed(&report.sites, &report.post_sites).into_iter().map(twin).collect();
    json!({ "posts": report.posts, "reach": now, "next": next, "give_up": spare, "twins": twins }).to_string()
}
