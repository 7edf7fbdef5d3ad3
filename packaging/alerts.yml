# Prometheus rules for Evencast nodes. They expect the scrape job to be named "evencast".
# A node that starts may count something before its first scrape, which `increase` cannot see. So the rules for rare
# events also fire for any count at a node that has only just started.
groups:
  - name: evencast-page
    rules:
      - alert: EvencastDown
        expr: up{job="evencast"} == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: EvencastRefusingOrders
        expr: evencast_taking_orders == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses every order; `evencast status` says why"
      - alert: EvencastTapeStopped
        expr: evencast_tape_lag_seconds > 10
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The tape at {{ $labels.instance }} has stopped, or is far behind; `evencast status` says why"
      - alert: EvencastNoClerkToSpare
        expr: evencast_clerks_up <= evencast_clerks_needed and evencast_clerks_up < evencast_clerks
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} hears only {{ $value }} clerks, so the tape cannot lose another"
      - alert: EvencastClerkIdle
        expr: evencast_clerk_idle == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The clerk at {{ $labels.instance }} does not vote; `evencast status` says why"
      - alert: EvencastArchiveLacksBlocks
        expr: evencast_archive_missing_blocks > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The archive at {{ $labels.instance }} lacks blocks; give it a source that still has them"
      - alert: EvencastPostOut
        expr: evencast_post_fit == 0 or evencast_posts_stale == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A post of {{ $labels.instance }} cannot serve; `evencast posts` says why"
      - alert: EvencastPostExpiring
        expr: evencast_post_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: page }
        annotations:
          summary: "The delegation of {{ $labels.post }} ends within a week; run `evencast posts renew`"
      - alert: EvencastCertificateExpires
        expr: evencast_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: { severity: page }
        annotations:
          summary: "The API's certificate runs out within three days; renew it, and reload the daemon"
      - alert: EvencastCutOff
        expr: evencast_cut_off == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot reach enough of the venue"
      - alert: EvencastDisk
        expr: evencast_disk_ok == 0 or increase(evencast_log_failed_commits_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or far too slow"
      - alert: EvencastNotConfirming
        expr: evencast_confirming == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The tape does not confirm the orders of {{ $labels.instance }}"
      - alert: EvencastGap
        expr: increase(evencast_gaps_total[10m]) > 0 or (evencast_gaps_total > 0 and evencast_uptime_seconds < 600)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} missed orders that no peer retains"
      - alert: EvencastSignersSignedTwice
        expr: evencast_roster_alarm == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds proof that signers signed two rosters for one number, or cannot keep its rosters; `evencast status` says which"
      - alert: EvencastMemberSignedTwice
        expr: evencast_members_barred > 0
        labels: { severity: page }
        annotations:
          summary: "A member signed two versions of a batch; `evencast peers` shows who is barred, and the signers should remove it"

  - name: evencast-ticket
    rules:
      - alert: EvencastUnfair
        expr: evencast_fair == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} serves some peers late; `evencast status` says why"
      - alert: EvencastUneven
        expr: evencast_uneven == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Members read the orders of {{ $labels.instance }} milliseconds apart; it probably needs posts"
      - alert: EvencastServedLate
        expr: evencast_served_late == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Peers cannot prove the distance of {{ $labels.instance }}; run `evencast doctor`"
      - alert: EvencastCopiesLeaveLate
        expr: |
          1 - rate(evencast_sender_lateness_seconds_bucket{le="0.00025"}[5m])
            / ignoring(le) rate(evencast_sender_lateness_seconds_count[5m]) > 0.01
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over 1% of the copies of {{ $labels.instance }} leave over 250 us late"
      - alert: EvencastOrdersArriveLate
        expr: |
          rate(evencast_orders_late_total[5m]) + rate(evencast_orders_repaired_total[5m])
            > 0.01 * rate(evencast_orders_on_time_total[5m])
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over 1% of orders reach {{ $labels.instance }} late or by repair"
      - alert: EvencastSomeOrdersRefused
        expr: rate(evencast_orders_refused_total[5m]) > 0.001 * rate(evencast_orders_published_total[5m])
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses over 0.1% of its traders' orders"
      - alert: EvencastDatagramsDropped
        expr: rate(evencast_socket_datagrams_dropped_by_kernel_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not read its socket in time"
      - alert: EvencastBehind
        expr: evencast_caught_up == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is still catching up"
      - alert: EvencastPeersDown
        expr: evencast_peers_up < 0.8 * (evencast_members - 1)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reaches under 80% of its peers"
      - alert: EvencastRosterStale
        expr: evencast_roster_stale == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The venue file of {{ $labels.instance }} is not in use; run `evencast validate`"
      - alert: EvencastRosterDiffers
        expr: evencast_roster_agreed == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Many peers of {{ $labels.instance }} hold another roster; compare `evencast validate` with another member's"
      - alert: EvencastPathNarrow
        expr: evencast_peers_narrow > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The way from {{ $labels.instance }} to some peers has an MTU under 1,280; `evencast peers` marks them"
      - alert: EvencastFork
        expr: increase(evencast_forks_total[1h]) > 0 or (evencast_forks_total > 0 and evencast_uptime_seconds < 3600)
        labels: { severity: ticket }
        annotations:
          summary: "A publisher abandoned orders or signed two versions; `evencast peers` shows who is barred"
      - alert: EvencastLogDamaged
        expr: |
          increase(evencast_log_damaged_reads_total[1h]) > 0
            or (evencast_log_damaged_reads_total > 0 and evencast_uptime_seconds < 3600)
        labels: { severity: ticket }
        annotations:
          summary: "Part of the log of {{ $labels.instance }} cannot be read; check its disk"
