# 212.3: A node takes every link for one of 10 Gbit/s

A model found it by reading. `sender.link_mbit_s` was 10,000 unless it was set, and every new config was written with that figure. On a slower link, copies queue and peers read them apart, as [5.4](5.4-own-queueing.md) measured.

**The fix.** A new config leaves the key out. A node or a post then takes the speed that the kernel gives for the interface to most of the members, when it starts. `doctor` warns of a node's setting that is above that speed, which covers the configs that are already written.

The kernel's figure for a tunnel is not taken, since older kernels give 10 Mbit/s for every one.

**What is left.** The interface's speed is only a ceiling. A provider may allow less, and a virtual machine's interface may name 100 Gbit/s or nothing. That is still 5.4.

**The test** is `a_node_goes_by_its_interfaces_speed_and_a_higher_setting_is_warned_of`. It stands files in for the kernel's, and asks `doctor`, which shares the node's look-up. No physical card was tried.
