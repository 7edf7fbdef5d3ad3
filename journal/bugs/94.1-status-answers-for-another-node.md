# 94.1: Behind a proxy, `status` answers for another node (open, no test in CI)

A tester, a model, found this on real daemons and commands.

- **Promise.** `status` exits with 1 if the node does not answer, and client-api.md allows a proxy before a node.
- **How it shows.** One nginx serves n1.example and n2.example on one port, with TLS. Node 2 is killed. `evencast status --api tls:n2.example:8443` then prints that node 1 is fair, and exits with 0. The same command says "the answer is not HTTP" if the proxy adds nine headers to a sound answer.
- **Cause.** `get` in crates/client/src/http.rs always sends `Host: localhost`, so the proxy picks its default server. It also has room for only 16 headers. By the code, `peers`, `fairness`, `batch`, `tape --proof` and the Python client's `get_page` send that host too.
- **Script.** tests/open_bugs/operator_finds/status-answers-for-another-node.py shows it. Its control gives each node a port of its own.

## State

It is open, and no fix has been tried. The script and its control each held in 20 runs of 20, but CI has no nginx.
