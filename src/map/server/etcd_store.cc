#include "map/server/etcd_store.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/log.h"
#include "runtime/http_client.h"

namespace epochfs {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kRangePath = "/v3/kv/range";

Json EncodeRange(const ConsensusStore::KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

// The decoders throw on a response of the wrong shape, and PostToMember turns that into an error.
// The gateway omits fields with default values, and encodes 64-bit integers as strings.

int64_t DecodeRevision(const Json& value) { return std::stoll(value.get<std::string>()); }

struct RangeResponse {
  int64_t revision = 0;  // The member's latest.
  std::vector<ConsensusStore::Entry> entries;
};

Result<RangeResponse> DecodeRangeResponse(const Json& response) {
  RangeResponse range{.revision = DecodeRevision(response.at("header").at("revision"))};
  for (const Json& item : response.value("kvs", Json::array())) {
    ConsensusStore::Entry& entry = range.entries.emplace_back();
    entry.revision = DecodeRevision(item.at("mod_revision"));
    if (!absl::Base64Unescape(item.value("key", ""), &entry.key) ||
        !absl::Base64Unescape(item.value("value", ""), &entry.value)) {
      return MakeError(ErrorCode::kUnavailable, "invalid base64 in a range response");
    }
  }
  return range;
}

Result<int64_t> DecodeTransactionResponse(const Json& response) {
  if (!response.value("succeeded", false)) {
    return MakeError(ErrorCode::kVersionMismatch,
                     "the transaction's guard key has another revision");
  }
  return DecodeRevision(response.at("header").at("revision"));
}

class EtcdStore final : public ConsensusStore {
 public:
  EtcdStore(Runtime& runtime, Network& network, std::vector<Address> member_addresses)
      : runtime_(runtime) {
    for (Address& address : member_addresses)
      members_.push_back({.address = std::move(address), .client = {runtime, network}});
    witness_index_ = primary_index_ = runtime.GetRandom(members_.size());
  }

  // etcd's database has no checksums, so a second member must return the same entries.
  Task<Result<std::vector<Entry>>> ReadRange(KeyRange range, Duration timeout) override {
    Json request = EncodeRange(range);
    CO_ASSIGN_OR_RETURN(RangeResponse response, co_await Post(primary_index_, kRangePath, request,
                                                              DecodeRangeResponse, timeout));
    if (members_.size() == 1) co_return std::move(response.entries);
    request["revision"] = std::to_string(response.revision);
    const size_t source_index = primary_index_;
    for (std::set<size_t> asked_indexes = {source_index}; asked_indexes.size() < members_.size();
         asked_indexes.insert(witness_index_)) {
      const Result<RangeResponse> confirmation = co_await Post(
          witness_index_, kRangePath, request, DecodeRangeResponse, timeout, asked_indexes);
      if (!confirmation) break;
      should_read_from_all_ = false;
      if (confirmation->entries == response.entries) co_return std::move(response.entries);
      LOG(kError, "the etcd members at {} and {} differ at revision={}; one has a damaged disk",
          members_[source_index].address, members_[witness_index_].address, response.revision);
    }
    primary_index_ = (source_index + 1) % members_.size();
    co_return MakeError(ErrorCode::kUnavailable,
                        "no other member confirms a read at etcd member {}",
                        members_[source_index].address);
  }

  Task<Result<int64_t>> Commit(const Transaction& transaction) override {
    Json operations = Json::array();
    for (const KeyRange& range : transaction.deletions) {
      operations.push_back({{"request_delete_range", EncodeRange(range)}});
    }
    for (const auto& [key, value] : transaction.puts) {
      operations.push_back(
          {{"request_put",
            {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}});
    }
    const Json guard = {{"key", absl::Base64Escape(transaction.guard_key)},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", std::to_string(transaction.guard_revision)}};
    return Post(primary_index_, "/v3/kv/txn",
                {{"compare", Json::array({guard})}, {"success", std::move(operations)}},
                DecodeTransactionResponse);
  }

  Task<Status> Compact(int64_t revision) override {
    return Post(
        primary_index_, "/v3/kv/compaction", {{"revision", std::to_string(revision)}},
        +[](const Json&) { return Status(); });
  }

 private:
  struct Member {
    Address address;
    HttpClient client;
  };

  // Sends `request` to the members from `member_index` on, except `excluded_indexes`: to the next
  // one whenever an attempt has failed or used its share of `timeout`. Returns the first answer and
  // sets `member_index` to its member, or advances `member_index` and fails.
  // A read waits for an election in etcd, so after a late attempt it goes to all members at once. A
  // write may be lost in one, so its attempts are spread over the timeout.
  template <typename T>
  Task<Result<T>> Post(size_t& member_index, std::string_view path, Json request,
                       Result<T> (*decode)(const Json&), Duration timeout = kRequestTimeout,
                       std::set<size_t> excluded_indexes = {}) {
    const HttpRequest http_request{
        .method = "POST", .target = std::string(path), .body = request.dump()};
    const TimePoint deadline = runtime_.GetDeadline(timeout);
    const size_t first_index = member_index;
    std::optional<Result<T>> answer;
    std::string first_failure;
    size_t pending_count = 0;
    size_t error_response_count = 0;
    Condition attempt_ended;
    const auto run_attempt = [&](size_t index) -> Task<> {
      ++pending_count;
      Result<T> result = co_await PostToMember(members_[index], http_request, decode,
                                               deadline - runtime_.GetTime());
      --pending_count;
      if (!result && result.error().code != ErrorCode::kVersionMismatch) {
        if (result.error().code == ErrorCode::kUnavailable) ++error_response_count;
        if (first_failure.empty()) first_failure = std::move(result).error().message;
      } else if (!answer) {
        answer = std::move(result);
        member_index = index;
      }
      attempt_ended.NotifyAll();
    };
    // An election in etcd fails the reads at all members that run, while the silent ones stay so.
    const auto should_wait = [&] {
      return pending_count > 0 && !answer && 2 * error_response_count <= members_.size();
    };
    const bool is_read = path == kRangePath;
    TaskScope attempts;
    for (size_t count = 0; count < members_.size() && !answer; ++count) {
      const size_t index = (first_index + count) % members_.size();
      if (excluded_indexes.contains(index)) continue;
      attempts.Spawn(run_attempt(index));
      if (!should_wait() || (is_read && should_read_from_all_)) continue;
      co_await runtime_.WaitUntil(attempt_ended,
                                  runtime_.GetDeadline(timeout / std::ssize(members_)));
      should_read_from_all_ |= !answer;
      if (runtime_.GetTime() >= deadline) break;
    }
    while (should_wait()) co_await attempt_ended.Wait();
    if (answer) co_return *std::move(answer);
    member_index = (first_index + 1) % members_.size();
    co_return MakeError(ErrorCode::kUnavailable, "{}", first_failure);
  }

  // Fails with kUnavailable for an error response, and with kTimeout without any response.
  template <typename T>
  static Task<Result<T>> PostToMember(Member& member, const HttpRequest& request,
                                      Result<T> (*decode)(const Json&), Duration timeout) {
    const Result<HttpResponse> response =
        co_await member.client.Send(member.address, request, timeout);
    std::string failure;
    try {
      if (response && response->status_code == HttpResponse::kOk)
        co_return decode(Json::parse(response->body));
      failure = response
                    ? fmt::format("HTTP status {}: {:.200}", response->status_code, response->body)
                    : response.error().message;
    } catch (const std::exception& exception) {
      failure = exception.what();
    }
    co_return MakeError(response ? ErrorCode::kUnavailable : ErrorCode::kTimeout,
                        "{} at etcd member {}: {}", request.target, member.address, failure);
  }

  Runtime& runtime_;
  std::vector<Member> members_;
  size_t primary_index_;
  size_t witness_index_;
  bool should_read_from_all_ =
      false;  // From a late attempt until two members have answered a read.
};

}  // namespace

std::unique_ptr<ConsensusStore> CreateEtcdStore(Runtime& runtime, Network& network,
                                                std::vector<Address> member_addresses) {
  return std::make_unique<EtcdStore>(runtime, network, std::move(member_addresses));
}

}  // namespace epochfs
