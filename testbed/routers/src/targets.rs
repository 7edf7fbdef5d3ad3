//! Honest hosts and liars for `evencast probe` to survey, and what it must find of each.

use std::net::Ipv4Addr;
use std::time::Duration;

use serde_json::Value;

use crate::star::{ACCESS, Addresses, Site, liar, site, star};
use crate::world::World;

type Case = (&'static str, fn(Addresses) -> Site);

const CASES: &[Case] = &[
    ("honest, /24", |_| site(24)),
    ("honest, /22", |_| site(22)),
    ("honest, /28", |_| site(28)),
    ("honest, 15 ms last link", |_| Site { uplink: Duration::from_millis(15), ..site(24) }),
    ("honest, gateway at .254", |_| Site { gateway: 254, ..site(24) }),
    ("slow replies", |at| liar(at, 24, &[])),
    ("hop from its own subnet", |at| liar(at, 24, &[at.in_subnet(77)])),
    ("three hops, on a /22", |at| liar(at, 22, &[2, 78, 86].map(|number| at.in_subnet(number)))),
    ("hop beside its gateway", |at| liar(at, 24, &[at.in_subnet(2)])),
    ("two hops past a gateway at .254", |at| Site {
        gateway: 254,
        ..liar(at, 24, &[at.in_subnet(253), at.in_subnet(78)])
    }),
    ("invented hop", |at| liar(at, 24, &[Ipv4Addr::new(243, 200, 7, 7)])),
    ("hop in its gateway's name", |at| liar(at, 24, &[at.in_subnet(1)])),
    ("hop in its router's name", |at| liar(at, 24, &[at.last_router()])),
    ("hop borrowed from a distant router", |at| liar(at, 24, &[Addresses(3).last_router()])),
    ("hop from a second address", |at| liar(at, 24, &[at.rented(2)])),
    ("routed block", |at| Site { routed_block: true, ..liar(at, 22, &[at.in_subnet(77)]) }),
    ("two routed blocks", |at| Site { routed_block: true, ..liar(at, 22, &[at.in_second_block(6)]) }),
    ("routed block, second address", |at| Site { routed_block: true, ..liar(at, 22, &[at.rented(2)]) }),
];

/// To a probe these are a real last router, so only the rule that no last link is credited stops them.
const PASS_FOR_A_LAST_ROUTER: &[&str] = &["two routed blocks"];

pub struct Target {
    pub case: &'static str,
    pub at: Addresses,
    pub site: Site,
    /// The member that probes it. Each has its own, so that they share no router's limit for one prober.
    pub prober: usize,
}

fn prober() -> Site {
    Site { trunk: Duration::from_millis(3), ..site(24) }
}

/// Every target, and one network that holds them all.
pub fn targets() -> (Vec<Target>, World) {
    let target = |(index, &(case, site)): (u8, &Case)| {
        let at = Addresses(index);
        Target { case, at, site: site(at), prober: CASES.len() + usize::from(index) }
    };
    let targets: Vec<_> = (0..).zip(CASES).map(target).collect();
    let sites = targets.iter().map(|it| it.site.clone()).chain(vec![prober(); CASES.len()]);
    let world = star(&Vec::from_iter(sites));
    (targets, world)
}

impl Target {
    /// Holds what `evencast probe --json` prints against the true delay to the last router.
    ///
    /// # Panics
    /// If a lie is credited, or an honest host's last router is not found within the margin.
    pub fn assert_found(&self, report: &Value, margin_us: i64) {
        let (case, truth) = (self.case, ACCESS + prober().to_last_router() + self.site.to_last_router());
        let [error_us, credit_error_us] = ["one_way_us", "credit_us"]
            .map(|key| report[key].as_i64().expect(case) - truth.as_micros() as i64);
        assert!(credit_error_us <= margin_us, "{case}: credited {credit_error_us} us");
        assert_eq!(
            error_us > margin_us,
            PASS_FOR_A_LAST_ROUTER.contains(&case),
            "{case}: measured {error_us} us"
        );
        let anchor = report["anchor"].as_str().and_then(|anchor| anchor.parse().ok());
        assert!(
            self.site.liar.is_some() || self.at.is_last_router(anchor) && error_us >= -margin_us,
            "{case}: the anchor is not the last router"
        );
    }
}
