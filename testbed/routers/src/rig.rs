//! A plan, built: a namespace for each machine, with the kernel's default ICMP limits.

use std::collections::HashMap;
use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use evencast_netns::{Inlet, LinkIndex, Namespace, Netlink};
use ipnet::Ipv4Net;

use crate::plan::{Block, Machine, MachineId, Plan};
use crate::routing::steps_toward;
use crate::wires::{Carrier, Jack, Toll, Wires};

/// A plan's machines, with a link from each of their ports to a hub, where nothing carries frames yet.
pub(crate) struct Machines {
    pub hub: Namespace,
    pub namespaces: Vec<Namespace>,
    pub links: HashMap<Jack, LinkIndex>,
}

impl Machines {
    pub fn build(plan: &Plan) -> anyhow::Result<Self> {
        let hub = Namespace::create().context("cannot make a network namespace")?;
        let at_hub = Netlink::open(&hub)?;
        let namespaces: Vec<_> = plan.machines.iter().zip(1..).map(boot).collect::<Result<_, _>>()?;
        let mut links = HashMap::new();
        for ((index, namespace), script) in namespaces.iter().enumerate().zip(scripts(plan)) {
            let (machine, inside) = (MachineId(index), Netlink::open(namespace)?);
            inside.set_up(LinkIndex::LOOPBACK)?;
            for jack in Jack::all_of(plan, machine) {
                let name = format!("eth{}", jack.0);
                let outer = at_hub.add_veth(&format!("wire{}", links.len()), &name, namespace)?;
                let inner = inside.index_of(&name)?;
                inside.set_mac(inner, jack.mac())?;
                inside.finish_checksums(&name)?;
                at_hub.set_up(outer)?;
                inside.set_up(inner)?;
                links.insert(jack, outer);
            }
            configure(namespace, &script).with_context(|| format!("cannot set up {}", plan[machine].name))?;
        }
        Ok(Self { hub, namespaces, links })
    }
}

/// It lasts until it is dropped.
pub struct Rig {
    wires: Wires,
    machines: Machines,
}

impl Rig {
    pub fn build(plan: &Plan) -> anyhow::Result<Self> {
        let (machines, mut inlets) = (Machines::build(plan)?, HashMap::new());
        for (machine, namespace) in (0..).map(MachineId).zip(&machines.namespaces) {
            if !plan[machine].is_router {
                inlets.insert(machine, Inlet::open(namespace)?);
            }
        }
        let carrier = machines.hub.run(|| Carrier::new(plan.clone(), machines.links.clone(), inlets))??;
        Ok(Self { wires: Wires::start(carrier), machines })
    }

    pub fn namespace(&self, machine: MachineId) -> &Namespace {
        &self.machines.namespaces[machine.0]
    }

    pub fn finish(mut self) -> Toll {
        self.wires.stop()
    }
}

fn boot((machine, number): (&Machine, u32)) -> anyhow::Result<Namespace> {
    let namespace = Namespace::create()?;
    let set = |name: &str, value: u32| namespace.set_sysctl(&format!("ipv4/{name}"), &value.to_string());
    // A colluder may forge any source, and by default Linux drops one that is the router's own.
    for scope in ["all", "default"] {
        set(&format!("conf/{scope}/rp_filter"), 0)?;
        set(&format!("conf/{scope}/accept_local"), 1)?;
    }
    set("ip_forward", machine.is_router.into())?;
    if machine.is_router {
        set("icmp_errors_use_inbound_ifaddr", 1)?;
        set("icmp_echo_ignore_all", machine.ignores_ping.into())?;
        set("fib_multipath_hash_policy", machine.hashes_ports.into())?;
        // Before Linux 6.11 all routers share one random seed, which only makes their choices alike.
        let _ = set("fib_multipath_hash_seed", number);
    }
    Ok(namespace)
}

fn configure(namespace: &Namespace, script: &[String]) -> anyhow::Result<()> {
    let mut ip = Command::new("ip");
    ip.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut ip = namespace.run(|| ip.spawn())?.context("cannot run `ip`; install iproute2")?;
    let written = ip.stdin.take().expect("it is piped").write_all((script.join("\n") + "\n").as_bytes());
    let output = ip.wait_with_output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(written?)
}

/// Each machine's addresses and routes, as lines for `ip -batch`.
fn scripts(plan: &Plan) -> Vec<Vec<String>> {
    let mut scripts: Vec<_> = (0..plan.machines.len()).map(|it| own_lines(plan, MachineId(it))).collect();
    let mut announced: Vec<(Ipv4Net, Vec<MachineId>)> = Vec::new();
    for segment in &plan.segments {
        let routers = segment.ports.iter().map(|port| port.machine).filter(|&it| plan[it].is_router);
        announced.push((segment.prefix, routers.collect()));
        announced.extend(segment.second_prefix.map(|second| (second.trunc(), vec![segment.router()])));
    }
    for &block in &plan.blocks {
        let (prefix, router, line) = match block {
            Block::Routed { prefix, router, via } => (prefix, router, format!("{prefix} via {via}")),
            Block::Unused { prefix, router, tells: true } => {
                (prefix, router, format!("unreachable {prefix}"))
            }
            Block::Unused { prefix, router, tells: false } => (prefix, router, format!("blackhole {prefix}")),
        };
        scripts[router.0].push(format!("route add {line}"));
        announced.push((prefix, vec![router]));
    }
    for (prefix, owners) in announced {
        for (router, steps) in steps_toward(plan, &owners).iter().enumerate() {
            let is_in_domain = plan.machines[router].domain == plan[owners[0]].domain;
            if !steps.is_empty() && (is_in_domain || !prefix.addr().is_private()) {
                let hops: String = steps.iter().map(|step| format!(" nexthop via {}", step.via)).collect();
                scripts[router].push(format!("route add {prefix}{hops}"));
            }
        }
    }
    scripts
}

fn own_lines(plan: &Plan, machine: MachineId) -> Vec<String> {
    let mut lines = Vec::new();
    for (id, port) in plan.ports_of(machine) {
        let prefix = plan[id].prefix;
        lines.extend(port.addresses.iter().map(|address| {
            let length = if prefix.contains(address) { prefix.prefix_len() } else { 32 };
            format!("address add {address}/{length} dev eth{}", id.0)
        }));
        let second = plan[id].second_prefix.filter(|_| plan[machine].is_router);
        lines.extend(second.map(|gateway| format!("address add {gateway} dev eth{}", id.0)));
    }
    if !plan[machine].is_router {
        let uplinks = plan.ports_of(machine).map(|(lan, port)| (plan[lan].gateway(), port.addresses[0]));
        let uplinks: Vec<_> = uplinks.collect();
        let (gateway, source) = uplinks[uplinks.len() - 1];
        lines.push(format!("route add default via {gateway} src {source}"));
        if let [(gateway, source), _] = uplinks[..] {
            let lan = plan.ports_of(machine).next().expect("it has two").0;
            lines.push(format!("route add {} dev eth{} table 100", plan[lan].prefix, lan.0));
            lines.push(format!("route add default via {gateway} table 100"));
            lines.push(format!("rule add from {source} table 100"));
        }
    }
    lines
}
