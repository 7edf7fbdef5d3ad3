//! When the API's certificate runs out. No new client can connect by TLS after that.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use rustls::pki_types::UnixTime;
use rustls::sign::CertifiedKey;

const WARNING: SignedDuration = SignedDuration::from_hours(14 * 24);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateExpiry(pub Timestamp);

impl CertificateExpiry {
    /// The earliest in the chain that the node shows.
    pub fn of(shown: &CertifiedKey) -> Option<Self> {
        let ends = shown.cert.iter().filter_map(|certificate| {
            // It tells a certificate's dates only when it refuses it, and checks those first.
            let (never, usage) = (UnixTime::since_unix_epoch(Duration::MAX), webpki::KeyUsage::server_auth());
            match webpki::EndEntityCert::try_from(certificate).ok()?.verify_for_usage(
                &[],
                &[],
                &[],
                never,
                usage,
                None,
                None,
            ) {
                Err(webpki::Error::CertExpired { not_after, .. }) => {
                    Timestamp::from_second(not_after.as_secs() as i64).ok()
                }
                _ => None,
            }
        });
        ends.min().map(Self)
    }

    pub fn has_passed(self) -> bool {
        self.0 < Timestamp::now()
    }

    /// None while it is over two weeks away.
    pub fn warning(self) -> Option<String> {
        let (end, remedy) = (self.0, "renew it, and reload the daemon");
        if self.has_passed() {
            return Some(format!(
                "the API's certificate EXPIRED at {end}, so no new client can use TLS; {remedy}"
            ));
        }
        (end.duration_since(Timestamp::now()) < WARNING)
            .then(|| format!("the API's certificate expires at {end}; {remedy}"))
    }
}
