//! The colluders as the signers find them at admission: already telling their stories.

use std::collections::BTreeMap;

use evencast_netmodel::HostId;
use evencast_types::{Instant, NodeId};
use evencast_world::signers::{Hosts, Sent};

use crate::coalition::Coalition;
use crate::host::{Fate, Host, HostOutput};

pub struct Applicants<'a> {
    coalition: Option<&'a Coalition>,
    liars: BTreeMap<HostId, Option<Box<dyn Host>>>,
}

impl<'a> Applicants<'a> {
    pub fn of(coalition: Option<&'a Coalition>) -> Self {
        Self { coalition, liars: BTreeMap::new() }
    }
}

impl Hosts for Applicants<'_> {
    /// A reply that a friend would have carried goes the ordinary way, since being early gains an applicant nothing.
    fn answer(&mut self, host: HostId, at: Instant, packet: &[u8]) -> Option<Vec<Sent>> {
        let (coalition, node) = (self.coalition?, NodeId(host.0.try_into().ok()?));
        let liar = self.liars.entry(host).or_insert_with(|| coalition.host(node)).as_mut()?;
        let (fate, mut sent) = (liar.handle_packet(at, packet), Vec::new());
        while let Some(at) = liar.poll_timeout()
            && let Some(HostOutput::Packet(packet) | HostOutput::Whisper { packet, .. }) =
                liar.poll_output(at)
        {
            sent.push((at, packet));
        }
        (fate == Fate::Taken).then_some(sent)
    }
}
