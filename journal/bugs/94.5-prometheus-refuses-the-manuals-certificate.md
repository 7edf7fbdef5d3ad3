# 94.5: The packaged Prometheus config refuses the manual's certificate (open)

A tester, a model, found this on real daemons and commands.

- **Promise.** running-a-node.md gives a command that makes `api.crt`, and a config with which Prometheus scrapes the node.
- **How it shows.** With both as written, every scrape fails with "cannot validate certificate for 127.0.0.1 because it doesn't contain any IP SANs".
- **Cause.** packaging/prometheus.yml names 127.0.0.1 and no `server_name`, and the certificate names only node.example.
- **Script.** tests/open_bugs/operator_finds/prometheus-refuses-the-manuals-certificate.py shows it. Its control adds that address to the certificate.

## State

It is open, and no fix has been tried. The script and its control each held in 20 runs of 20.
