#pragma once

#include <absl/container/flat_hash_map.h>

#include <typeinfo>
#include <variant>

#include "protocol/admin_messages.h"

namespace quorumfs {

// Counts requests by their type, whatever their outcome. The name of the type gives the name of the
// metric, so a new kind of request is counted without further code.
class RequestCounts {
 public:
  void count_type(const std::type_info& type) { ++counts_[&type]; }

  template <typename... Types>
  void count_alternative(const std::variant<Types...>& request) {
    static constexpr const std::type_info* kTypes[] = {&typeid(Types)...};
    count_type(*kTypes[request.index()]);
  }

  // Appends `prefix`_TYPE_total for each type that was counted. TYPE is the unqualified name in
  // snake case, without the suffix Request or Message.
  void append_metrics(std::string_view prefix, std::vector<Metric>& metrics) const;

 private:
  absl::flat_hash_map<const std::type_info*, uint64_t> counts_;
};

}  // namespace quorumfs
