# 94.5: The packaged Prometheus config refuses the manual's certificate

A tester, a model, found this on real daemons and commands.

- **Promise.** running-a-node.md gives a command that makes `api.crt`, and a config with which Prometheus scrapes the node.
- **How it shows.** With both as written, every scrape fails with "cannot validate certificate for 127.0.0.1 because it doesn't contain any IP SANs".
- **Cause.** packaging/prometheus.yml names 127.0.0.1 and no `server_name`, and the certificate names only node.example.
- **Script.** A script, since replaced by the test below, showed it. Its control adds that address to the certificate.

## State

It is fixed. The manual's certificate now names 127.0.0.1 too, and the config says what to add for any other certificate. `the_certificate_names_the_address_that_the_packaged_prometheus_scrapes` in tests/operate/manual.rs failed before.
