//! The second part of `evencast demo`: asymmetric routes, with and without posts.

use std::path::Path;

use evencast_measure::Micros;
use evencast_world::{ProfileName, RunOptions, Vouch};

use super::demo::simulate;
use super::progress::Line;

/// More than the venue has metros, so every one gets a post.
const POSTS: u8 = 60;

/// It is simulated, since a hundred more daemons would need a larger machine and a few minutes.
pub fn show(demo: &RunOptions, out: &Path) -> anyhow::Result<()> {
    let without = RunOptions {
        nodes: 30,
        profile: ProfileName::Internet,
        vouch: Vouch::All,
        pin_subnets: true,
        ..demo.clone()
    };
    let with = RunOptions { posts: POSTS, ..without.clone() };
    let line = Line::new();
    line.label("asymmetric routes");
    let (without, with) = std::thread::scope(|scope| {
        let without = scope.spawn(|| simulate(&without, None));
        let with = simulate(&with, Some(&line));
        anyhow::Ok((without.join().expect("the simulator does not panic")?, with?))
    })?;
    drop(line);
    evencast_report::write(&out.join("without-posts"), &without)?;
    let page = evencast_report::write(&out.join("with-posts"), &with)?;
    let posts = with.posts.as_ref().expect("the options ask for posts");
    println!(
        "\nOn real routes the way there is not half the round trip. So a publisher can rent posts: its own\n\
         hosts in other metros, which send the copies for the peers near them. Here are {} simulated\n\
         nodes on such routes, and the five busiest have {} posts each.\n",
        with.nodes, posts.hosts
    );
    println!("{:<32}{:>17}{:>17}{:>17}", "", "no posts", "through posts", "all orders");
    let columns = [
        (without.head_start_us, without.early_side_us),
        (posts.head_start_us, posts.early_side_us),
        (with.head_start_us, with.early_side_us),
    ];
    for (name, [a, b, c]) in [
        ("head start, median", columns.map(|(head_start, _)| head_start.p50)),
        ("head start, 99th percentile", columns.map(|(head_start, _)| head_start.p99)),
        ("first reader's lead, median", columns.map(|(_, early_side)| early_side.p50)),
    ] {
        println!("{name:<32}{:>17}{:>17}{:>17}", Micros(a), Micros(b), Micros(c));
    }
    println!("\nreport: {} (`evencast lab run --posts K` runs real ones)", page.display());
    Ok(())
}
