//! What a host can see go wrong between itself and its gateway.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why this host's probes may not time the route that its datagrams take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UplinkDoubt {
    Several,
    Redirected,
    Contested,
    Unchecked,
}

/// With what would mend it.
impl fmt::Display for UplinkDoubt {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Several => {
                "a multipath route or a firewall's mark picks this host's uplink, so its copies may not go the way \
                 that was timed; give its address one next hop, by an `ip rule from` that comes first"
            }
            Self::Redirected => {
                "an ICMP redirect sends, or could send, its packets through another host; turn `accept_redirects` off on \
                 every interface, and run `ip route flush cache`"
            }
            Self::Contested => {
                "in the last minute a second host on its link has spoken for its gateway, and may pass on its \
                 packets; have the provider's switch refuse forged ARP"
            }
            Self::Unchecked => "it has not yet checked that only one host on its link speaks for its gateway",
        })
    }
}
