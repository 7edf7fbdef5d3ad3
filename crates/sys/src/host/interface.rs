//! What the kernel says of a network interface.

use std::path::Path;

use nix::net::if_::if_indextoname;

#[derive(Clone, Debug)]
pub struct Interface {
    pub name: String,
    /// Many virtual interfaces have none.
    pub mbit_s: Option<u32>,
}

impl Interface {
    pub fn with_index(index: u32) -> Option<Self> {
        let name = if_indextoname(index).ok()?.into_string().ok()?;
        let folder = Path::new("/sys/class/net").join(&name);
        let number = |file| std::fs::read_to_string(folder.join(file)).ok()?.trim().parse::<u32>().ok();
        // `/sys` may be another namespace's. A tunnel's speed is made up, and is 10 on older kernels.
        let is_true = number("ifindex") == Some(index) && !folder.join("tun_flags").exists();
        Some(Self { name, mbit_s: number("speed").filter(|&it| is_true && it > 0) })
    }
}
