# Example Prometheus rules. They assume one cluster whose nodes are scraped as job "quorumfs".
groups:
  - name: quorumfs
    rules:
      - alert: QuorumFSUnavailable
        expr: absent(quorumfs_serving{role="master"} == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No master is serving. Writes and strict reads fail."}
      - alert: QuorumFSNodeDown
        expr: up{job="quorumfs"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: QuorumFSNodeNotServing
        expr: quorumfs_serving == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is catching up or cannot reach a quorum."}
      - alert: QuorumFSDataIncomplete
        expr: quorumfs_data_complete{role!="cache"} == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} lacks file data."}
      - alert: QuorumFSDataLost
        expr: quorumfs_lost_chunks > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No master has some of the file data that {{ $labels.node }} lacks."}
      - alert: QuorumFSNodeBehind
        expr: quorumfs_applied_txid < scalar(max(quorumfs_applied_txid offset 2m))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is over 2 minutes behind."}
      - alert: QuorumFSSlowDisk
        expr: quorumfs_log_write_seconds > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Log writes on {{ $labels.node }} take over 100 ms."}
      - alert: QuorumFSOverloaded
        expr: quorumfs_query_congestion_seconds > 300 or quorumfs_mutation_congestion_seconds > 300
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} has been overloaded for over 5 minutes."}
      - alert: QuorumFSRequestsRefused
        expr: rate(quorumfs_mutation_errors_total[5m]) > 1 or rate(quorumfs_query_errors_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} keeps refusing requests."}
      - alert: QuorumFSConnectionLimit
        expr: quorumfs_connections > 0.9 * quorumfs_max_client_connections
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is near its limit of connections."}
      - alert: QuorumFSNodeProblem
        expr: quorumfs_problems > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} reports a problem: see quorumfs status."}
      - alert: QuorumFSVolumeNearlyFull
        expr: max(quorumfs_volume_used_bytes / quorumfs_volume_capacity_bytes) > 0.9
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The volume is over 90% full. At 100%, writes fail."}
      - alert: QuorumFSDiskNearlyFull
        expr: quorumfs_disk_available_bytes / quorumfs_disk_total_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} is over 90% full."}
      - alert: QuorumFSDiskOutOfInodes
        expr: quorumfs_disk_available_inodes < 256
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} has almost no free inodes."}
      - alert: QuorumFSCredentialExpires
        expr: quorumfs_credential_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The credential of {{ $labels.node }} expires within 60 days."}
      - alert: QuorumFSFrequentTakeovers
        expr: sum(increase(quorumfs_takeovers_total[10m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "The sequencer changed over 5 times in 10 minutes."}
