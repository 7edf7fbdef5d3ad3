# Faults of ordinary hosts, from reports on other systems

A model tried public bug reports of other systems on release 475c4788. These five kinds showed.

| What happened | The kind | The fix |
|---|---|---|
| A Rust client never connected if a name's first address, or the first name server, was dead | One limit of 3 s covered the look-up and every address | The look-up has 20 s of its own, and each address starts 250 ms after the one before |
| An expired certificate locked clients out, and nothing said so. After a renewal, running clients were locked out | Dates were never read, and trust was read once | The log, `status`, `doctor`, `validate` and a metric give the date. Each connection reads the CA file again |
| A sound volume was refused if the folder that it was mounted on could not be synced | The node synced names that it could not have made | It stops at the volume's edge |
| SIGPIPE killed a Python trader, and SIGXFSZ a node | Signals that I/O raises had their default action | Python sends with `MSG_NOSIGNAL`, or holds the signal around TLS. Daemons block SIGXFSZ |
| A slow disk was blamed on the network | The advice named a cause that the node had not measured | It names the disk if its batches have waited over 10 ms for it |

`validate` only warns of an expired certificate. The unit runs it before each start, and a node that refused to start would also stop its local traders and its clerk.

We read the certificate's end from the error that webpki gives for a time far ahead, which spared a second parser of X.509.
