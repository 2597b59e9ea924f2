#include "map/server/domain_layout.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "map/health_problem.h"

namespace epochfs {

std::vector<pb::HealthProblem> FindSinglePointsOfFailure(const DomainLayout& layout) {
  std::vector<pb::HealthProblem> problems;
  const auto check_role = [&](const std::vector<std::string>& domains, size_t required_count,
                              std::string_view role, std::string_view action) {
    if (domains.size() < 2) return;
    absl::btree_map<std::string_view, size_t> node_counts;
    for (const std::string& domain : domains) ++node_counts[domain];
    for (const auto& [domain, node_count] : node_counts) {
      if (domains.size() - node_count >= required_count) continue;
      problems.push_back(MakeHealthWarning(
          pb::HealthProblem::SINGLE_POINT_OF_FAILURE,
          fmt::format("failure domain {} has {} of the {} {}, so its loss stops the cluster",
                      domain, node_count, domains.size(), role),
          fmt::format("{}; see \"Spreading servers over failure domains\" in cluster.md", action)));
    }
  };
  check_role(layout.etcd_domains, (layout.etcd_domains.size() / 2) + 1, "etcd members",
             "move members until every domain has less than half of them");
  check_role(layout.map_domains, 1, "map servers", "move one to another domain");
  check_role(layout.metadata_domains, 1, "metadata servers", "add one in another domain");
  return problems;
}

}  // namespace epochfs
