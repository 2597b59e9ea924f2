#include "map/lineage.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr int kMaxTermCount = 128;

}  // namespace

uint64_t GetCommitNumber(const pb::Lineage& lineage) {
  return lineage.terms().empty() ? lineage.base_commit_number()
                                 : lineage.terms().rbegin()->last_commit_number();
}

void AppendCommit(pb::Lineage& lineage, uint64_t term_id) {
  const uint64_t commit_number = GetCommitNumber(lineage) + 1;
  auto& terms = *lineage.mutable_terms();
  if (terms.empty() || terms.rbegin()->term_id() != term_id) terms.Add()->set_term_id(term_id);
  terms.rbegin()->set_last_commit_number(commit_number);
  if (terms.size() > kMaxTermCount) {
    lineage.set_base_commit_number(terms.begin()->last_commit_number());
    terms.erase(terms.begin());
  }
}

uint64_t FindLastCommonCommit(const pb::Lineage& left, const pb::Lineage& right) {
  const uint64_t number = std::min({std::max(left.base_commit_number(), right.base_commit_number()),
                                    GetCommitNumber(left), GetCommitNumber(right)});
  for (auto term = left.terms().rbegin(); term != left.terms().rend(); ++term) {
    const auto match =
        std::ranges::find(right.terms(), term->term_id(), &pb::Lineage::Term::term_id);
    if (match == right.terms().end()) continue;
    return std::max(number, std::min(term->last_commit_number(), match->last_commit_number()));
  }
  return number;
}

bool IncludesLineage(const pb::Lineage& lineage, const pb::Lineage& ancestor) {
  return lineage.history_id() == ancestor.history_id() &&
         FindLastCommonCommit(lineage, ancestor) == GetCommitNumber(ancestor);
}

}  // namespace epochfs
