# 187.7: `restore` waits in silence while one endpoint is down

A model found it on real daemons of 8faa7a69.

The promise: `restore` gives the newest attested snapshot.

The endpoints are an archive that began after block 0, and a node that is down. The archive has the snapshot and its attestations. Neither the command nor Python gave it or said anything in 30 s. It showed in 3 of 3 runs, and all 3 controls passed. In the controls the node runs, and both were done in under a second.

The search reads stretches of 128 blocks, then 256 and so on, and learns where the tape begins from `TooOld`. A reader raises that only once every endpoint has turned it away, and one that is down never does. So the search waits whenever a stretch begins before the archive's first block. By the code, that includes every search that would have found nothing, on a tape that is shorter than two busy hours. A plain reader of the tape waits in the same way at a block that all running endpoints lack. It is told `Disconnected`, but `for block in tape` and JavaScript hide that.

**The fix.** When no block has come for 1.5 s, the search dials each endpoint, and goes on without those that do not answer. If it then finds nothing, it fails with that endpoint's error, since "none is attested" would be a guess. A plain reader still waits, which is right for an engine whose archive is restarting.

**The test** is `test_restore_does_without_an_endpoint_that_is_down`, in clients/python/tests/test_engines.py.
