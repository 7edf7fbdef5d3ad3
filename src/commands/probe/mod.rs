//! `evencast probe`: one survey, printed hop by hop.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use evencast_survey::{HopReport, Report, Standing, Survey};
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use ipnet::Ipv4Net;

/// Traceroute's own port, which hosts leave closed.
const DEFAULT_PORT: u16 = 33434;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Survey one address as a node would, and show which router stands in for it
    ///
    /// It needs no venue or config, only CAP_NET_RAW, and ends within 40 s. The exit code is 1 if no
    /// distance could be proven.
    #[command(after_help = "Examples:\n  evencast probe 192.0.2.17\n  evencast probe 192.0.2.17:7400 --json")]
    Probe(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// An IPv4 address. Add the node's port to follow the ECMP branch of that port
    #[arg(value_parser = parse_target)]
    address: SocketAddrV4,
    /// Take this as the address's exact subnet, as a pinned prefix in a venue file would
    #[arg(long, value_name = "PREFIX")]
    pin: Option<Ipv4Net>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

fn parse_target(text: &str) -> anyhow::Result<SocketAddrV4> {
    let bare = text.parse().map(|address: Ipv4Addr| SocketAddrV4::new(address, DEFAULT_PORT));
    let Ok(target) = bare.or_else(|_| text.parse()) else {
        bail!("expected an IPv4 address such as 192.0.2.17, with a port if you like");
    };
    let address = target.ip();
    ensure!(
        !(address.is_unspecified() || address.is_multicast() || address.is_broadcast()),
        "it is no one host's"
    );
    ensure!(target.port() != 0, "port 0 cannot be probed");
    Ok(target)
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Probe(Args { address, pin, json }) = self;
        if let Some(pin) = pin {
            ensure!(pin.contains(address.ip()), "{} is not in {pin}", address.ip());
        }
        let report = survey(address, pin.map(|pin| pin.trunc()))?;
        let mut out = std::io::stdout().lock();
        if json {
            writeln!(out, "{}", serde_json::to_string_pretty(&report)?)?;
        } else {
            print(&mut out, &report)?;
        }
        Ok(if report.one_way_us.is_some() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn survey(target: SocketAddrV4, pin: Option<Ipv4Net>) -> anyhow::Result<Report> {
    let mut socket = ProbeSocket::open().context(
        "cannot open a raw socket; run as root, or once: sudo setcap cap_net_raw+ep \"$(command -v evencast)\"",
    )?;
    let source =
        ProbeSocket::source_for(*target.ip()).with_context(|| format!("no route to {}", target.ip()))?;
    // Holding the port keeps the errors that probes draw away from any other program's socket.
    let port_holder = UdpSocket::bind((source, 0))?;
    let source = SocketAddrV4::new(source, port_holder.local_addr()?.port());
    let mut survey = Survey::new(source, target, pin, super::dice::roll(), clock::mono());
    loop {
        while let Some(probe) = survey.poll_probe() {
            // The kernel refuses some candidates, such as this host's own broadcast address. They stay silent.
            if let Ok(left) = socket.send(&probe.packet) {
                survey.handle_probe_sent(probe.id, left);
            }
        }
        if let Some(report) = survey.report() {
            return Ok(report);
        }
        wait_readable([socket.as_fd()], survey.poll_timeout())?;
        let now = socket.catch_up(|arrived, packet| survey.handle_icmp(arrived, packet))?;
        survey.handle_timeout(now);
    }
}

fn print(out: &mut impl Write, report: &Report) -> std::io::Result<()> {
    if !report.hops.is_empty() {
        writeln!(out, "hop  address          round trip  verdict")?;
    }
    for HopReport { ttl, address, round_trip_us, standing } in &report.hops {
        let address = address.map_or("*".into(), |address| address.to_string());
        let round_trip = round_trip_us.map_or(String::new(), millis);
        writeln!(out, "{ttl:>3}  {address:<15}  {round_trip:>10}  {}", reason(*standing))?;
    }
    writeln!(out, "\ntarget    {}", report.target)?;
    writeln!(out, "anchor    {}", report.anchor.map_or("none".into(), |anchor| anchor.to_string()))?;
    writeln!(out, "one way   {}", report.one_way_us.map_or("unknown".into(), millis))?;
    if let Some(blind) = report.blind_address {
        writeln!(out, "blind     {blind}")?;
    }
    writeln!(out, "evidence  {}", report.evidence)?;
    if let Some(link_us) = report.last_link_us {
        writeln!(out, "last link {}", millis(link_us))?;
    }
    match report.credit_us.zip(report.credited_hop) {
        Some((credit_us, hop)) => writeln!(
            out,
            "credit    {}, as far as {hop}; the rest counts only if the venue vouches for it",
            millis(credit_us)
        )?,
        None => writeln!(out, "credit    none")?,
    }
    report.late_because.iter().try_for_each(|cause| writeln!(out, "late      {cause}"))
}

fn reason(standing: Standing) -> &'static str {
    match standing {
        Standing::Proven => "believed: it lies before the anchor",
        Standing::Anchor => "anchor: the deepest hop that no host in a real subnet can have forged",
        Standing::Silent => "no reply",
        Standing::Unbacked => "not believed: its own address does not answer by the same path",
        Standing::Unproven => "not believed: it lies past the last router, so a host may have forged it",
    }
}

fn millis(micros: u32) -> String {
    format!("{:.3} ms", f64::from(micros) / 1000.0)
}
