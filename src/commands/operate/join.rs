//! `evencast join`: all that a firm does on its own host to ask for a seat.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use evencast_config::{NodeConfig, checked_name, generate_key, read_key, write_join_request, write_key};
use evencast_proto::SecretKey;
use evencast_roster::{Applicant, Application};
use ipnet::Ipv4Net;

use super::service;
use super::setup::ConfigArg;
use super::text::print;

pub const SIGNER_KEY: &str = "signer.key";

const HELP: &str = "\
Examples:
  evencast join my-exchange amsterdam --signer
  evencast join my-exchange amsterdam --address 192.0.2.7 --config /etc/evencast/node.toml

It sends nothing. A key or a config that exists is kept, so a member that has moved can run it again.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The venue's name
    venue: String,
    /// The name that this member is to have
    name: String,
    /// Offer to be one of the venue's signers, with the key in signer.key, which is made if it is missing
    #[arg(long)]
    signer: bool,
    /// Where peers reach this host [default: its address on the link of its default route]
    #[arg(long, value_name = "ADDRESS")]
    address: Option<Ipv4Addr>,
    /// The node's UDP port
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    #[command(flatten)]
    node: ConfigArg,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let [venue, name] =
            [&self.venue, &self.name].map(|it| checked_name(it).map_err(|cause| anyhow!(cause)));
        let (venue, name) = (venue?, name?);
        let request = request_file(&name);
        ensure!(!request.exists(), "{} exists already; delete it to write a new one", request.display());
        let (place, config_file) = (Place::read(self.address)?, &self.node.config);
        let address = SocketAddrV4::new(place.address, self.port);
        if !config_file.exists() {
            write_config(config_file, place.is_translated.then_some(self.port))?;
        }
        let key_file = NodeConfig::read(config_file)?.key_file;
        let is_new = !key_file.exists();
        let secret = key_in(&key_file)?;
        if is_new {
            service::give_key(&key_file)?;
        }
        let signer =
            self.signer.then(|| key_in(Path::new(SIGNER_KEY))).transpose()?.map(|it| it.public().into());
        let Place { subnet, gateway, .. } = place;
        let applicant =
            Applicant { venue, name, key: secret.public().into(), address, subnet, gateway, signer };
        write_join_request(&request, &applicant, Application::new(applicant.clone(), &secret))?;

        let mut lines = vec![format!("address  {address}")];
        lines.push(format!(
            "subnet   {}",
            subnet.map_or("not known to this host".into(), |it| it.to_string())
        ));
        lines.push(format!(
            "gateway  {}",
            gateway.map_or("not known to this host".into(), |it| it.to_string())
        ));
        lines.push(format!("key      {}, in {}", applicant.key, key_file.display()));
        lines.extend(signer.map(|key| format!("signer   {key}, in {SIGNER_KEY}")));
        if self.address.is_none() && place.address.is_private() {
            lines.push(
                "that is a private address; if peers reach this host at another, give it with --address"
                    .into(),
            );
        }
        let request = request.display();
        lines.push(format!("wrote {request}; put your provider's answers in it, and send it to the signers"));
        print(&lines.join("\n"))?;
        Ok(())
    }
}

/// In the working directory, whatever the name holds.
pub fn request_file(name: &str) -> PathBuf {
    let safe = name.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), "_");
    format!("{}.request", safe.trim_start_matches('-')).into()
}

fn write_config(path: &Path, translated_port: Option<u16>) -> anyhow::Result<()> {
    let home = path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&home).with_context(|| home.display().to_string())?;
    let data_dir = if home == Path::new(service::CONFIG_DIR) { service::DATA_DIR } else { "data" };
    let mut config = NodeConfig::new("node.key", "venue.toml", data_dir);
    config.bind = translated_port.map(|port| SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port));
    config.signed_only = true;
    Ok(config.write(path)?)
}

fn key_in(path: &Path) -> anyhow::Result<SecretKey> {
    if !path.exists() {
        write_key(path, &generate_key())?;
    }
    Ok(read_key(path)?)
}

/// Where this host sits, by its own interfaces and routes.
pub struct Place {
    address: Ipv4Addr,
    /// No interface has the address, so something on the way translates it.
    is_translated: bool,
    pub subnet: Option<Ipv4Net>,
    pub gateway: Option<Ipv4Addr>,
}

impl Place {
    pub fn read(given: Option<Ipv4Addr>) -> anyhow::Result<Self> {
        let routes = default_routes(&fs::read_to_string("/proc/net/route").context("/proc/net/route")?);
        let own = nix::ifaddrs::getifaddrs()?.filter_map(|it| {
            let [address, mask] = [it.address?, it.netmask?].map(|it| it.as_sockaddr_in().map(|it| it.ip()));
            Some((it.interface_name, Ipv4Net::with_netmask(address?, mask?).ok()?))
        });
        let own: Vec<_> = own.collect();
        let outward = routes.iter().find_map(|(link, gateway)| {
            let on_link = || own.iter().filter(|(name, _)| name == link).map(|(_, net)| net);
            on_link().find(|net| net.contains(gateway)).or(on_link().next())
        });
        let address = given.or(outward.map(Ipv4Net::addr));
        let address = address.context("this host has no default route over IPv4, so give its --address")?;
        let is_one_host = !(address.is_unspecified() || address.is_multicast() || address.is_broadcast());
        ensure!(is_one_host, "{address} is not one host's address");
        let net = own.iter().map(|(_, net)| net).find(|net| net.addr() == address);
        // A host with a /32, as some providers hand out, does not know its subnet.
        let subnet =
            net.map(Ipv4Net::trunc).filter(|net| evencast_roster::SUBNET_LENGTHS.contains(&net.prefix_len()));
        let gateway = routes.iter().map(|(_, it)| *it).find(|it| subnet.is_some_and(|net| net.contains(it)));
        Ok(Self { address, is_translated: net.is_none() && !address.is_loopback(), subnet, gateway })
    }
}

/// Each default route's link and gateway, the preferred one first.
fn default_routes(table: &str) -> Vec<(String, Ipv4Addr)> {
    let route = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [link, "00000000", gateway, _, _, _, metric, "00000000", ..] => {
            let gateway = Ipv4Addr::from(u32::from_str_radix(gateway, 16).ok()?.to_ne_bytes());
            Some((metric.parse::<i64>().ok()?, link.to_owned(), gateway))
        }
        _ => None,
    };
    let mut routes: Vec<_> = table.lines().filter_map(route).collect();
    routes.sort();
    routes.into_iter().map(|(_, link, gateway)| (link, gateway)).collect()
}
