//! What one signer's review finds in a simulated listed venue, and what it costs. It takes the options of `sim run`.

use std::collections::BTreeMap;

use clap::Parser;
use evencast_colluders::{Applicants, cast};
use evencast_measure::Variant;
use evencast_review::Fact;
use evencast_types::PrefixNote;
use evencast_world::signers::review_from;
use evencast_world::{RunOptions, Vouch};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    run: RunOptions,
    /// Print every objection
    #[arg(long)]
    objections: bool,
    /// Which of the three signers reviews
    #[arg(long, default_value_t = 0)]
    signer: usize,
}

fn main() -> anyhow::Result<()> {
    let Args { run, objections, signer } = Args::parse();
    let began = std::time::Instant::now();
    let (venue, coalition) =
        cast(&RunOptions { vouch: Vouch::All, pin_subnets: true, ..run }, Variant::Attacked)?;
    println!("built and admitted in {:.1?}", began.elapsed());
    let (applications, hosts) = (venue.applications(), &mut Applicants::of(coalition.as_ref()));
    let found = review_from(&venue.network, venue.signers()[signer], applications.clone(), [1; 32], hosts);
    let (sites, seconds, probes, busiest) =
        (applications.len(), found.seconds, found.probes, found.busiest_second);
    println!(
        "{sites} sites in {seconds:.0} simulated s, with {probes} probes; at most {busiest} a second at a router"
    );

    let roster = venue.roster();
    let is_listed = |note: &PrefixNote| roster.prefixes().iter().any(|it| it.prefix == note.prefix);
    println!("{} sites were refused", applications.iter().filter(|it| !is_listed(&it.note)).count());

    let colludes =
        |host| venue.network.host_at(host).and_then(|it| venue.colludes.get(it.index())) == Some(&true);
    let mut counts = BTreeMap::<_, usize>::new();
    for (application, review) in applications.iter().zip(&found.reviews) {
        let whose =
            if application.hosts.iter().copied().any(colludes) { "with a colluder" } else { "honest" };
        for finding in &review.findings {
            let fact = match finding.fact {
                Fact::Host(_) => "Host".into(),
                Fact::Anchor(_) => "Anchor".into(),
                other => format!("{other:?}"),
            };
            *counts.entry((whose, fact, finding.outcome)).or_default() += 1;
            if objections && finding.objects() {
                println!("{whose} {} {:?}: {}", application.note.prefix, finding.outcome, finding.text);
            }
        }
    }
    for ((whose, fact, outcome), count) in counts {
        println!("{whose:16} {fact:9} {:13} {count:5}", format!("{outcome:?}"));
    }
    Ok(())
}
