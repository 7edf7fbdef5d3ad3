# 6.2: tests that pass when the product is wrong

**Found by** a reviewer of the tests, a model, at 44c44f3.

## How it showed
A daemon that sent all copies of a batch at once passed every test, with a head start of 143 ms. The tests on real routers judge lateness by the senders' credits, since a busy machine can make any copy late,
and the others only check that nothing is early. Three tests returned in silence when they lacked a privilege. A test that ran itself again in namespaces did so by a name in a string, so a renamed one ran nothing and passed.

## The fix
| Fault put into the product | Tests that then fail |
|---|---|
| Every copy leaves when the last is due | `a_far_peer_and_a_near_one_get_an_order_together` |
| The log does not sync | `a_commit_fails_unless_its_sync_succeeds` |
| Any signature passes | 13 tests of the core and the node, which were there already |

Each fault was put in, and those tests were seen to fail. The first has two peers 139 ms apart, and publishes until both get one order within 35 ms. A busy machine can delay that, and the faulty daemon never gets there. It passed 20 runs of 20, ten at a time, on a loaded machine.
The second commits to the null device, which takes every write and refuses to sync.

There were four copies of the code that runs a test in namespaces. There is now one, which takes the test's name from its thread, and fails unless exactly one test ran. The test of the raw socket runs there too, and so needs no privilege. The two tests of AF_XDP fail on a kernel that lacks it.
