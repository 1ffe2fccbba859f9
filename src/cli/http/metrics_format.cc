#include "cli/http/metrics_format.h"

#include "protocol/enum_names.h"

namespace quorumfs::cli {

std::string format_prometheus_metrics(const NodeStatus& status) {
  std::string text;
  const auto append_metric = [&](std::string_view name, double value) {
    text += fmt::format("# TYPE quorumfs_{0} {1}\nquorumfs_{0}{{node=\"{2}\",role=\"{3}\"}} {4}\n",
                        name, name.ends_with("_total") ? "counter" : "gauge", status.node.name,
                        to_string(status.node.role), value);
  };
  append_metric("serving", status.state == NodeState::serving);
  append_metric("is_sequencer", status.is_sequencer);
  append_metric("data_complete", status.data_complete);
  append_metric("problems", status.problems.size());
  append_metric("applied_txid", status.applied_txid);
  for (const Metric& metric : status.metrics) append_metric(metric.name, metric.value);
  return text;
}

}  // namespace quorumfs::cli
