//! A node's own files: making them and checking them.

use std::net::SocketAddrV4;
use std::path::{self, Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use evencast_client::{Endpoint, Target};
use evencast_config::{
    ArchiveConfig, CertificateExpiry, NodeConfig, Venue, generate_key, read_api, read_key, read_newest_venue,
    read_venue_file, write_key,
};
use evencast_node::status::{PeerStatus, Status};
use evencast_roster::Chain;
use evencast_types::{Member, NodeId, Roster};

use super::files::VenueFiles;
use super::list::summary;
use super::text::print;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  evencast venue add amsterdam 192.0.2.7:7400 $(evencast keygen node.key)")]
pub struct Keygen {
    /// Only its owner can read the new file. An existing one is never overwritten
    #[arg(default_value = "node.key")]
    file: PathBuf,
}

impl Keygen {
    pub fn run(self) -> anyhow::Result<()> {
        let key = generate_key();
        write_key(&self.file, &key)?;
        print(&key.public().to_string())?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Pubkey {
    /// A file that `evencast keygen` wrote
    #[arg(default_value = "node.key")]
    file: PathBuf,
}

impl Pubkey {
    pub fn run(self) -> anyhow::Result<()> {
        print(&read_key(&self.file)?.public().to_string())?;
        Ok(())
    }
}

const CONFIG_HELP: &str = "\
Examples:
  evencast config
  evencast config /etc/evencast/node.toml --data-dir /var/lib/evencast
  evencast config --listen 127.0.0.1:7411 --listen tls:10.0.0.5:7443 --credential-file api.credential \\
      --tls-certificate-file api.crt --tls-key-file api.key";

#[derive(clap::Args)]
#[command(after_help = CONFIG_HELP)]
pub struct Config {
    /// An existing file is never overwritten
    #[arg(default_value = "node.toml")]
    file: PathBuf,
    /// [default: node.key, beside the config]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// [default: venue.toml, beside the config]
    #[arg(long, value_name = "FILE")]
    venue_file: Option<PathBuf>,
    /// For the log and the saved estimates [default: data, beside the config]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The local address, if the one in the roster is translated to it
    #[arg(long, value_name = "ADDRESS:PORT")]
    bind: Option<SocketAddrV4>,
    /// Where clients connect: ADDRESS:PORT, tls:ADDRESS:PORT or unix:PATH. It may be repeated
    #[arg(long, value_name = "ENDPOINT", default_values_t = [Endpoint::default()])]
    listen: Vec<Endpoint>,
    /// What every client must present; needed off loopback. If the file is missing, a new credential is put in it
    #[arg(long, value_name = "FILE")]
    credential_file: Option<PathBuf>,
    /// For a tls: listener, the node's certificate and then its chain, in PEM form
    #[arg(long, value_name = "FILE")]
    tls_certificate_file: Option<PathBuf>,
    /// That certificate's private key, in PEM form
    #[arg(long, value_name = "FILE")]
    tls_key_file: Option<PathBuf>,
    /// Allow a listener off loopback with no TLS, as inside a tunnel
    #[arg(long)]
    unencrypted: bool,
}

impl Config {
    pub fn run(self) -> anyhow::Result<()> {
        ensure!(!self.file.exists(), "{} exists already", self.file.display());
        // A path in the file starts from the file's directory, and one on the command line from here.
        let home = path::absolute(&self.file)?.with_file_name("");
        let place = |given: &Path| -> anyhow::Result<PathBuf> {
            let absolute = path::absolute(given)?;
            Ok(absolute.strip_prefix(&home).unwrap_or(&absolute).to_owned())
        };
        let or =
            |given: Option<PathBuf>, default: &str| given.map_or(Ok(default.into()), |given| place(&given));
        let mut config = NodeConfig::new(
            or(self.key_file, "node.key")?,
            or(self.venue_file, "venue.toml")?,
            or(self.data_dir, "data")?,
        );
        config.bind = self.bind;
        config.api.credential_file = self.credential_file.as_deref().map(place).transpose()?;
        config.api.tls_certificate_file = self.tls_certificate_file.as_deref().map(place).transpose()?;
        config.api.tls_key_file = self.tls_key_file.as_deref().map(place).transpose()?;
        // Otherwise a node with a new disk would run a file from which somebody has cut the signers.
        config.signed_only = read_venue_file(&home.join(&config.venue_file))
            .is_ok_and(|it| it.is_draft() || it.roster.number() > 0);
        let place_endpoint = |endpoint| match endpoint {
            Endpoint::Unix(path) => place(&path).map(Endpoint::Unix),
            other => Ok(other),
        };
        config.api.listen = self.listen.into_iter().map(place_endpoint).collect::<Result<_, _>>()?;
        if let Some(bare) = config.api.listen.iter().find(|it| it.is_in_the_clear() && !self.unencrypted) {
            bail!(
                "{bare} would carry credentials in the clear; write tls:{bare}, or add --unencrypted if a tunnel protects it"
            );
        }
        config.write(&self.file)?;
        if let Some(missing) = self.credential_file.filter(|file| !file.exists()) {
            evencast_config::write_new_credential(&missing)?;
            print(&format!("wrote a new credential to {}", missing.display()))?;
        }
        print(&format!("wrote {}", self.file.display()))?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ConfigArg {
    /// The node's config
    #[arg(long, value_name = "FILE", env = "EVENCAST_CONFIG", default_value = "node.toml")]
    pub config: PathBuf,
}

/// A node's files, read and found to agree with each other.
pub struct NodeFiles {
    pub config: NodeConfig,
    pub roster: Roster,
    chain: Option<Chain>,
    pub member: Member,
}

impl NodeFiles {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let config = NodeConfig::read(path)?;
        let key = config.secret()?.public();
        let venue = read_newest_venue(&config.venue_file, &config.data_dir)?;
        venue.check_in_force(&config.venue_file, config.signed_only)?;
        let Venue { roster, chain } = venue;
        let member = roster.member_with_key(&key).cloned().with_context(|| {
            let (venue_file, key_file) = (config.venue_file.display(), config.key_file.display());
            let remedy = if roster.has_signers() {
                "if the signers have listed it since, take a newer file from `evencast venue export` at another member, \
 and otherwise run `evencast join`".to_owned()
            } else {
                format!("`evencast venue add NAME ADDRESS:PORT {key}` adds it")
            };
            format!("{venue_file} does not list {key_file}; {remedy}")
        })?;
        evencast_config::read_posts(&config.posts_file())?;
        config.api.credential()?;
        config.api.certificate()?;
        check_socket_places(&config)?;
        evencast_store::check_owner(&config.log_dir(), roster.name(), member.id)?;
        Ok(Self { config, roster, chain, member })
    }

    pub fn certificate_expiry(&self) -> Option<CertificateExpiry> {
        CertificateExpiry::of(&self.config.api.certificate().ok()??)
    }

    /// The status of the node that these files describe, if it is running.
    pub fn status(&self) -> Option<Status> {
        running_status(&self.config, self.roster.name(), self.member.id)
    }

    pub fn summary(&self) -> String {
        let Member { id, name, address, .. } = &self.member;
        let venue = Venue { roster: self.roster.clone(), chain: self.chain.clone() };
        format!("node {id} {name:?} at {address}, in {}", summary(&venue))
    }
}

/// The status of the node that `config` describes, if it is running.
pub fn running_status(config: &NodeConfig, venue: &str, node: NodeId) -> Option<Status> {
    statuses_at(config).find(|status| status.node == node && status.venue == venue)
}

/// Waits until a peer has said that it holds the roster `number`. False if the node is not running, or stops.
pub fn await_passing_on(config: &NodeConfig, venue: &str, node: NodeId, number: u32) -> anyhow::Result<bool> {
    /// A roster spreads in a few seconds.
    const PATIENCE: Duration = Duration::from_secs(20);
    let deadline = Instant::now() + PATIENCE;
    while let Some(status) = running_status(config, venue, node) {
        if status.roster_passed_on >= Some(number) {
            return Ok(true);
        }
        ensure!(Instant::now() < deadline, "no peer has roster {number} yet");
        thread::sleep(Duration::from_millis(200));
    }
    Ok(false)
}

/// What answers at each address of the config's API.
pub fn statuses_at(config: &NodeConfig) -> impl Iterator<Item = Status> {
    pages_at(config, "/status").filter_map(|page| super::status::parse(&page).ok())
}

/// The status of the config's node, if it runs in that roster's venue.
pub fn status_in(config: &NodeConfig, roster: &Roster) -> Option<Status> {
    statuses_at(config).find(|status| status.venue == roster.name())
}

pub fn peers_at(config: &NodeConfig) -> Option<Vec<PeerStatus>> {
    serde_json::from_str(&pages_at(config, "/peers").next()?).ok()
}

/// One page, from each of the config's endpoints at which a node answers.
pub fn pages_at(config: &NodeConfig, path: &str) -> impl Iterator<Item = String> {
    let ask = |endpoint: &Endpoint| {
        let target = Target { credential: config.api.credential().ok()?, ..Target::new(endpoint.clone()) };
        super::fetch(&target, path).ok()
    };
    config.api.listen.iter().filter_map(ask)
}

/// The node makes its data directory, and the unit makes /run/evencast. Nobody makes any other.
fn check_socket_places(config: &NodeConfig) -> anyhow::Result<()> {
    for endpoint in &config.api.listen {
        let Endpoint::Unix(socket) = endpoint else { continue };
        let home = path::absolute(socket)?.with_file_name("");
        let is_made =
            path::absolute(config.log_dir())?.starts_with(&home) || home == Path::new("/run/evencast");
        ensure!(is_made || home.is_dir(), "there is no directory for the socket {}", socket.display());
    }
    Ok(())
}

const VALIDATE_HELP: &str = "\
Examples:
  evencast validate --config /etc/evencast/node.toml
  evencast validate --venue venue.toml

Members who see the same fingerprint hold the same roster and signers, however their files are laid out.";

#[derive(clap::Args)]
#[command(after_help = VALIDATE_HELP)]
pub struct Validate {
    #[command(flatten)]
    node: ConfigArg,
    /// Check only this venue file
    #[arg(long, value_name = "FILE")]
    venue: Option<PathBuf>,
    /// Also fail unless the running daemon has taken up the config within 5 s. Run it after SIGHUP
    #[arg(long, conflicts_with = "venue")]
    in_use: bool,
}

impl Validate {
    pub fn run(self) -> anyhow::Result<()> {
        let found = match self.venue {
            Some(venue) => summary(&read_venue_file(&venue)?),
            None if ArchiveConfig::is_at(&self.node.config) => {
                let config = ArchiveConfig::read(&self.node.config)?;
                super::service::check_readable(&self.node.config, config.files())?;
                format!("an archive of {}", summary(&config.check_files()?))
            }
            None => {
                let files = NodeFiles::read(&self.node.config)?;
                super::service::check_readable(&self.node.config, files.config.files())?;
                // It is no failure, or the unit would not start a node that can still trade.
                if let Some(warning) = files.certificate_expiry().and_then(CertificateExpiry::warning) {
                    eprintln!("warning: {warning}");
                }
                // The fingerprint must not be of an older roster than the node runs on.
                VenueFiles::of(files.config.clone()).newest().map(|_| files.summary())?
            }
        };
        print(&format!("valid: {found}"))?;
        if self.in_use {
            let api = read_api(&self.node.config)?;
            super::in_use::check(&api.listen, api.credential()?, &api.tokens)?;
        }
        Ok(())
    }
}
