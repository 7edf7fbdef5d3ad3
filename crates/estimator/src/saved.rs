//! What a node keeps across a restart: the findings against listed sites, if there are any, and then its survey.

use evencast_distance::listed::watch::Findings;

/// A survey begins with its version, which is far lower.
const HAS_FINDINGS: u8 = 0x80;

pub fn join(findings: Option<Findings>, survey: Vec<u8>) -> Vec<u8> {
    let Some(findings) = findings else { return survey };
    [postcard::to_stdvec(&(HAS_FINDINGS, findings)).expect("findings are plain data"), survey].concat()
}

pub fn split(saved: &[u8]) -> (Option<Findings>, &[u8]) {
    let parts = saved.strip_prefix(&[HAS_FINDINGS]).and_then(|rest| postcard::take_from_bytes(rest).ok());
    parts.map_or((None, saved), |(findings, survey)| (Some(findings), survey))
}
