# 207.4: A false checkpoint can name more firms than there are members

The fuzz target `replica` found it, when a model ran it.

**How it showed.** A checkpoint of 343 KB, with a true certificate and 32,640 firms, took 35 MB of heap before its hash failed. That is within [the limit of 48 MiB](../false-entries.md), but over the target's bound.

**Cause.** Each firm takes a kilobyte in memory and ten bytes on the wire, and only the total was limited.

**Fix.** A checkpoint is not decoded if it has 10,000 more firms than the node's roster has had members.

**Test.** `a_checkpoint_with_more_firms_than_there_can_be_members_is_not_decoded`, in the replicas' tests of false notes.
