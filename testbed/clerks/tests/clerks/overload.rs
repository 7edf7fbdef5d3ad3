//! Clerks that are short of processor time.

use super::*;

#[test]
fn trial() {
    for check_us in [100, 200, 350, 500] {
        let mut venue = Venue::new(Plan { members: 20, ..plan(1, 19, 19) });
        venue.check_us = check_us;
        let mut venue = warm(venue);
        let mut line = String::new();
        for second in 0..26 {
            venue.check_us = if (6..10).contains(&second) { 5000 } else { check_us };
            venue.run(1000);
            let lag = venue.lag(0);
            line += &format!(" {:4.1}", lag.as_secs_f32());
        }
        println!("{check_us:4}{line} notes {}", venue.hosts.iter().map(|it| it.notes_sent).sum::<u64>() / 1000);
    }
}
