# The host is not as the code assumed

Testers, who were models, found eight faults in release 0.3.0 where the node meets its host. Each was taken as a kind.

| Found | The kind | The mend | What else it caught |
|---|---|---|---|
| A reload kept a withdrawn credential, and said nothing | A reload read only the venue file | It reads the config too. It takes up the credential, and compares every other setting with those of the start | Connections that were already in stayed in. Posts had the same hole. A replaced key file was silent too |
| A proxy to the Unix socket skipped the credential | A safe behaviour was an option | [Every client is asked](bugs/3.16-silent-and-proxies.md) | |
| The package lowered a host's socket buffers | Our file came late in systemd's order | It is named `00-` | The installer restarted `systemd-sysctl`, which also undid values that were set while the host ran. It now only raises ours |
| A restart stranded a container's socket | systemd made the directory anew | `RuntimeDirectoryPreserve` | The post's unit has no such directory |
| HEAD got 405 | Only our own clients had been tried | HEAD and OPTIONS are served, by the node and the post | HAProxy's default check is OPTIONS |
| A bad WebSocket handshake got 101 | We had written two of RFC 6455's checks ourselves | tungstenite judges it | A missing `Host`, which tungstenite does not check |
| Peers of another version were never named | A drop was counted, and never explained | `peers`, `status` and `doctor` name the version | |
| `sim attacks --list` panicked on a closed pipe | `println!` panics | The command has its own `println!` | 41 other places |

## Choices

- **The credential changes on a reload, and not when its file changes.** The manual said that the config is read at a start, so an operator may have put the next credential there early.
- **A reload never removes a credential.** The new config may listen only on loopback, while the node still listens where it began.
- **A config that does not parse keeps the old credential.** Refusing everyone would be safer, but a slip in an unrelated line would stop trading. The unit validates the config first, so that reload fails visibly.
- **The other version is only a hint.** Its datagram cannot be authenticated, so it is shown only beside a peer that is down.
- **Restoring the default action of SIGPIPE** would have been one line. It would also end a simulation before it has written its report, and a daemon whose journal restarts.
