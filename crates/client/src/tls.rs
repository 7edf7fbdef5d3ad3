//! Whose certificates a client believes.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Who may vouch for the node at a `tls:` endpoint. By default, the authorities that this host trusts.
#[derive(Clone, Default)]
pub struct Trust(Option<(PathBuf, Arc<ClientConfig>)>);

impl Trust {
    /// Only the certificates in a PEM file: an authority's, or one that the node has signed itself. Each connection reads
    /// it again, so it can be renewed. While it cannot be read, what it first held counts.
    pub fn from_file(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self(Some((std::path::absolute(&path)?, read(path.as_ref())?))))
    }

    pub(crate) fn terms_for(&self, host: &str) -> io::Result<(Arc<ClientConfig>, ServerName<'static>)> {
        static OF_THIS_HOST: OnceLock<Option<Arc<ClientConfig>>> = OnceLock::new();
        let of_this_host =
            || OF_THIS_HOST.get_or_init(|| config(rustls_native_certs::load_native_certs().certs)).clone();
        let nobody = || io::Error::other(Error::from(CertificateError::UnknownIssuer));
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let named = self.0.as_ref().map(|(path, first)| {
            // A pipe can be read only once.
            path.is_file().then(|| read(path).ok()).flatten().unwrap_or_else(|| Arc::clone(first))
        });
        Ok((named.or_else(of_this_host).ok_or_else(nobody)?, name))
    }
}

fn read(path: &Path) -> io::Result<Arc<ClientConfig>> {
    let text = std::fs::read_to_string(path)?;
    let certificates = CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
    let config = certificates.collect::<Result<_, _>>().ok().and_then(config);
    config.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "expected certificates in PEM form"))
}

/// Why a handshake failed, if TLS is the cause and not the network.
pub(crate) fn fault(error: &io::Error) -> Option<String> {
    Some(match error.get_ref()?.downcast_ref::<Error>()? {
        Error::InvalidMessage(_) => "that port does not speak TLS".into(),
        error @ Error::InvalidCertificate(
            CertificateError::UnknownIssuer | CertificateError::BadSignature | CertificateError::Other(_),
        ) => format!("the node's certificate is not trusted; name a CA file that vouches for it ({error})"),
        error => format!("TLS failed: {error}"),
    })
}

/// None if no certificate can be used.
fn config(trusted: Vec<CertificateDer<'static>>) -> Option<Arc<ClientConfig>> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted.iter().cloned());
    let usual =
        WebPkiServerVerifier::builder_with_provider(roots.into(), Arc::clone(&provider)).build().ok()?;
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().ok()?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(Verifier { usual, trusted }));
    Some(Arc::new(builder.with_no_client_auth()))
}

/// `openssl req -x509` marks its certificate as an authority's, and rustls lets no server show such a one. OpenSSL and
/// Go do, if that very certificate is trusted. So does this, so that one file serves every client.
#[derive(Debug)]
struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    trusted: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(shown, chain, name, ocsp, now) {
            // Its dates have been checked by then.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.trusted.iter().any(|it| it == shown) =>
            {
                verify_server_name(&shown.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
