# Records through removals, outages and an upgrade

A model that had not written the code recorded real clients at 9908af50. It found [204.1](bugs/204.1-a-removal-does-not-wait-for-the-log.md), [204.2](bugs/204.2-a-short-partition-lets-a-removal-through.md) and [204.3](bugs/204.3-a-removed-members-chain-is-never-given-up.md).
