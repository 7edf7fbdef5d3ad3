# promtool test rules packaging/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a gap found at a start, before the first scrape, after an outage of half an hour
    interval: 1m
    input_series:
      - { series: "evencast_gaps_total{instance='a'}", values: "0+0x5 _x30 1+0x20" }
      - { series: "evencast_uptime_seconds{instance='a'}", values: "9000+60x5 _x30 20+60x20" }
    alert_rule_test:
      - alertname: EvencastGap
        eval_time: 38m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: a missed orders that no peer retains }
      - { alertname: EvencastGap, eval_time: 50m }
  - name: another roster, and a narrow path
    interval: 1m
    input_series:
      - { series: "evencast_roster_agreed{instance='a'}", values: "0+0x10" }
      - { series: "evencast_peers_narrow{instance='a'}", values: "1+0x10" }
    alert_rule_test:
      - alertname: EvencastRosterDiffers
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations:
              summary: Many peers of a hold another roster; compare `evencast validate` with another member's
      - alertname: EvencastPathNarrow
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations:
              summary: The way from a to some peers has an MTU under 1,280; `evencast peers` marks them
  - name: one clerk of four is down, and a venue of three has all of its own
    interval: 1m
    input_series:
      - { series: "evencast_clerks{instance='a'}", values: "4+0x5" }
      - { series: "evencast_clerks_up{instance='a'}", values: "3+0x5" }
      - { series: "evencast_clerks_needed{instance='a'}", values: "3+0x5" }
      - { series: "evencast_clerks{instance='b'}", values: "3+0x5" }
      - { series: "evencast_clerks_up{instance='b'}", values: "3+0x5" }
      - { series: "evencast_clerks_needed{instance='b'}", values: "3+0x5" }
    alert_rule_test:
      - alertname: EvencastNoClerkToSpare
        eval_time: 4m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "a hears only 3 clerks, so the tape cannot lose another" }
