//! `nodes.csv` and `orders.csv`.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{bail, ensure};
use evencast_netmodel::{HostId, MAX_SUBNET_HOSTS, Map, SubnetPlan};
use evencast_types::{MAX_ORDER_BYTES, NodeId};

use super::{Row, columns, find_city, read_text, rows};
use crate::options::{MAX_NODES, MAX_ORDERS, MAX_SECONDS};
use crate::order::Order;

const MAX_NODES_BYTES: u64 = 8 << 20;
const MAX_ORDERS_BYTES: u64 = 2 << 30;
/// The simulator runs its threads apart for the length of the shortest link, so that cannot be nothing.
const ACCESS_US: (f64, f64) = (1.0, 100_000.0);
/// Each subnet takes a block of the model's addresses, and colluders and joiners need some too.
const MAX_SUBNETS: usize = 10_000;

pub(crate) struct Workload {
    pub names: Vec<String>,
    pub colludes: Vec<bool>,
    pub subnets: Vec<SubnetPlan>,
    /// In order of time.
    pub orders: Vec<Order>,
}

impl Workload {
    /// Ids go to the nodes in the order of their rows.
    pub fn read(directory: &Path, map: &Map) -> anyhow::Result<Self> {
        let mut workload = Self { names: vec![], colludes: vec![], subnets: vec![], orders: vec![] };
        let ids = workload.read_nodes(&directory.join("nodes.csv"), map)?;
        workload.read_orders(&directory.join("orders.csv"), &ids)?;
        Ok(workload)
    }

    fn read_nodes(&mut self, path: &Path, map: &Map) -> anyhow::Result<HashMap<String, NodeId>> {
        let text = read_text(path, MAX_NODES_BYTES)?;
        let (header, rows) = rows(path, &text)?;
        let [node, city, subnet, access, colluder] =
            columns(&header, ["node", "city", "subnet", "access_us", "colluder"])?;
        let mut ids = HashMap::new();
        let mut subnets: BTreeMap<String, (usize, usize)> = BTreeMap::new();
        for row in rows {
            let row = row?;
            let (name, label) = (filled(&row, node, "node")?, filled(&row, subnet, "subnet")?);
            let id = NodeId(self.names.len() as u16);
            ensure!(id.index() < MAX_NODES, row.error(format!("a venue holds at most {MAX_NODES} nodes")));
            ensure!(
                ids.insert(name.to_owned(), id).is_none(),
                row.error(format!("node {name} is listed twice"))
            );
            let city = find_city(map, row.cell(city)).map_err(|cause| row.error(cause))?;
            let access_us = (!row.cell(access).is_empty())
                .then(|| row.number(access, "access_us", ACCESS_US))
                .transpose()?;

            let &mut (index, first_line) = subnets.entry(label.to_owned()).or_insert_with(|| {
                self.subnets.push(SubnetPlan { city, hosts: Vec::new() });
                (self.subnets.len() - 1, row.line)
            });
            ensure!(index < MAX_SUBNETS, row.error(format!("a venue holds at most {MAX_SUBNETS} subnets")));
            let plan = &mut self.subnets[index];
            if plan.city != city {
                let first = &map.cities()[plan.city.index()].name;
                bail!(row.error(format!(
                    "line {first_line} puts subnet {label} in {first}; a subnet is in one city"
                )));
            }
            if plan.hosts.len() == MAX_SUBNET_HOSTS {
                bail!(row.error(format!("subnet {label} has over {MAX_SUBNET_HOSTS} nodes")));
            }
            plan.hosts.push((HostId::from(id), access_us.map(|micros| (micros * 1000.0).round() as u32)));
            self.names.push(name.to_owned());
            self.colludes.push(flag(&row, colluder)?);
        }
        ensure!(self.names.len() >= 2, "{}: a venue needs at least two nodes", path.display());
        ensure!(self.colludes.contains(&false), "{}: at least one node must be honest", path.display());
        Ok(ids)
    }

    fn read_orders(&mut self, path: &Path, ids: &HashMap<String, NodeId>) -> anyhow::Result<()> {
        let text = read_text(path, MAX_ORDERS_BYTES)?;
        let (header, rows) = rows(path, &text)?;
        let [at, publisher, bytes] = columns(&header, ["at_us", "publisher", "bytes"])?;
        for row in rows {
            let row = row?;
            ensure!(
                self.orders.len() < MAX_ORDERS,
                row.error(format!("a run holds at most {MAX_ORDERS} orders"))
            );
            let at_us = row.number(at, "at_us, which counts from the start,", (0.0, MAX_SECONDS * 1e6))?;
            let name = row.label(publisher);
            let Some(&publisher) = ids.get(name) else {
                bail!(row.error(format!("nodes.csv has no node {name:?}")));
            };
            let size = row.number(bytes, "bytes", (1.0, MAX_ORDER_BYTES as f64))?;
            ensure!(size.fract() == 0.0, row.error(format!("bytes is {size}; it must be a whole number")));
            let (at_ns, bytes) = ((at_us * 1000.0).round() as u64, (size as u16).max(Order::FEWEST_BYTES));
            self.orders.push(Order { index: 0, at_ns, publisher, bytes });
        }
        ensure!(!self.orders.is_empty(), "{} has no orders", path.display());
        self.orders.sort_by_key(|order| order.at_ns);
        Ok(())
    }
}

fn filled<'a>(row: &'a Row, column: usize, name: &str) -> anyhow::Result<&'a str> {
    Some(row.label(column))
        .filter(|cell| !cell.is_empty())
        .ok_or_else(|| row.error(format!("{name} is empty")))
}

fn flag(row: &Row, column: usize) -> anyhow::Result<bool> {
    if column >= row.cells.len() {
        bail!(row.error("it ends before the colluder column"));
    }
    match row.label(column).to_lowercase().as_str() {
        "1" | "true" | "yes" | "y" => Ok(true),
        "0" | "false" | "no" | "n" | "" => Ok(false),
        other => {
            Err(row.error(format!("colluder is {other:?}; it must be 1 or 0, true or false, or yes or no")))
        }
    }
}
