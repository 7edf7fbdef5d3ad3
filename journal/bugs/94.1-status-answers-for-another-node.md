# 94.1: Behind a proxy, `status` answers for another node

A tester, a model, found this on real daemons and commands.

- **Promise.** `status` exits with 1 if the node does not answer, and client-api.md allows a proxy before a node.
- **How it shows.** One nginx serves n1.example and n2.example on one port, with TLS. Node 2 is killed. `evencast status --api tls:n2.example:8443` then prints that node 1 is fair, and exits with 0. The same command says "the answer is not HTTP" if the proxy adds nine headers to a sound answer.
- **Cause.** `get` in crates/client/src/http.rs always sends `Host: localhost`, so the proxy picks its default server. It also has room for only 16 headers. By the code, `peers`, `fairness`, `batch`, `tape --proof` and the Python client's `get_page` send that host too.

- **Fix.** Both libraries send the endpoint's host and port, and the Rust one takes 1,024 headers.
- **Cost.** A node with no credential refuses a host that is a name, as the manual has always said. The commands used to slip past that, so such a node now needs a credential, or to be named by its address.
- **Tests.** `a_proxy_is_told_the_host_and_may_add_headers` in `crates/client/src/http.rs`, and `clients/python/tests/test_pages.py`.

## State

It is fixed.
