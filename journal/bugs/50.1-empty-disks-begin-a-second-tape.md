# 50.1: A quorum of empty disks begins a second tape, and confirmed orders are lost

A tester, a model, found it on real daemons, before the tape's release. Its grade is Loss, and it is fixed.

**The promise.** By [the clerks' page](../../crates/clerk/README.md#starting), a clerk with an empty disk waits for every clerk, or for every member if over two thirds of the clerks have one. No fault of a disk needs an operator.

**How it shows.** Run this in an empty folder, inside `unshare --map-root-user --net bash`.

```sh
ip link set lo up
evencast venue new trial
for n in 1 2 3 4; do
  evencast venue add node$n 127.0.0.1:740$n $(evencast keygen $n.key)
  evencast config $n.toml --key-file $n.key --data-dir data$n --listen 127.0.0.1:741$n
done
start() { for n in "$@"; do evencast node --config $n.toml 2>> $n.out & done; sleep 5; }
export EVENCAST_API=127.0.0.1:7412
start 1 2 3 4
evencast publish first
kill $(jobs -p); wait
rm -r data2 data3 data4
start 2 3 4
evencast publish second
start 1
for n in 1 2; do evencast tape --api 127.0.0.1:741$n --from 0 --count 1; done
evencast subscribe --from beginning --until-live
kill $(jobs -p)
```

Nodes 2 to 4 confirm `second` without node 1, on a new tape from block 0. Their replays lack `first`, with no `gap`, though node 1 holds it. They say "fair and keeping up".
Node 1 keeps the old tape, and after 20 s still said only that it "waits to hear from a quorum of the clerks". No node logs an error.

Each of these variants forked too, in its one run:

- The founding is signed, by `evencast venue found`.
- Node 4 has never run, and only nodes 2 and 3 lose their disks.
- The venue upgrades from 0.3.0 without node 4. Nodes 2 and 3 go back to their copies of `data_dir` from before the upgrade, and start with node 4 while node 1 is down.

No tape forked while a node with a sound disk was running.

**The likely cause.** A quorum of clerks that have never voted is taken for the venue's first start.

**The fix.** The first block now needs every clerk. With that, the script and all three variants kept one tape and every confirmed order, in one run each.
The cost is that a new or upgraded venue takes no order while any of its clerks is absent.

**A stall that was seen once.** Node 1 kept running, and the other three came back on empty disks after 15 s, on a starved core. The tape went on for a moment, and then stopped for the remaining 33 s.
Nodes 3 and 4 never took orders, and node 3's `status` gave no reason for its clerk to wait. 38 more such restarts did not show it.
