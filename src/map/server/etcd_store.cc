#include "map/server/etcd_store.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "runtime/http_client.h"

namespace epochfs {
namespace {

using Json = nlohmann::json;

Json EncodeRange(const ConsensusStore::KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

// The decoders throw on a response of the wrong shape, and Post turns that into an error.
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
      : member_addresses_(std::move(member_addresses)),
        primary_{.client = {runtime, network},
                 .index = runtime.GetRandom(member_addresses_.size())},
        witness_{.client = {runtime, network}, .index = primary_.index} {}

  // etcd's database has no checksums, so a second member must return the same entries.
  Task<Result<std::vector<Entry>>> ReadRange(KeyRange range, Duration timeout) override {
    Json request = EncodeRange(range);
    const auto read = [&](Member& member) {
      return Post(member, "/v3/kv/range", request, DecodeRangeResponse, timeout);
    };
    CO_ASSIGN_OR_RETURN(RangeResponse response, co_await read(primary_));
    if (member_addresses_.size() == 1) co_return std::move(response.entries);
    request["revision"] = std::to_string(response.revision);
    for (size_t count = 1; count < member_addresses_.size(); ++count) {
      if (witness_.index == primary_.index) SelectNextAddress(witness_);
      const Result<RangeResponse> confirmation = co_await read(witness_);
      if (!confirmation) continue;
      if (confirmation->entries == response.entries) co_return std::move(response.entries);
      LOG(kError, "the etcd members at {} and {} differ at revision={}; one has a damaged disk",
          GetAddress(primary_), GetAddress(witness_), response.revision);
      SelectNextAddress(witness_);
    }
    const Address address = GetAddress(primary_);
    SelectNextAddress(primary_);
    co_return MakeError(ErrorCode::kUnavailable,
                        "no other member confirms a read at etcd member {}", address);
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
    return Post(primary_, "/v3/kv/txn",
                {{"compare", Json::array({guard})}, {"success", std::move(operations)}},
                DecodeTransactionResponse);
  }

  Task<Status> Compact(int64_t revision) override {
    return Post(
        primary_, "/v3/kv/compaction", {{"revision", std::to_string(revision)}},
        +[](const Json&) { return Status(); });
  }

 private:
  struct Member {
    HttpClient client;
    size_t index = 0;  // In member_addresses_.
  };

  const Address& GetAddress(const Member& member) const { return member_addresses_[member.index]; }
  void SelectNextAddress(Member& member) const {
    member.index = (member.index + 1) % member_addresses_.size();
  }

  // A failure selects the next address for `member`.
  template <typename T>
  Task<Result<T>> Post(Member& member, const char* path, Json request,
                       Result<T> (*decode)(const Json&), Duration timeout = kRequestTimeout) {
    const Address address = GetAddress(member);
    const Result<HttpResponse> response = co_await member.client.Send(
        address, {.method = "POST", .target = path, .body = request.dump()}, timeout);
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
    SelectNextAddress(member);
    co_return MakeError(ErrorCode::kUnavailable, "{} at etcd member {}: {}", path, address,
                        failure);
  }

  std::vector<Address> member_addresses_;
  Member primary_;
  Member witness_;
};

}  // namespace

std::unique_ptr<ConsensusStore> CreateEtcdStore(Runtime& runtime, Network& network,
                                                std::vector<Address> member_addresses) {
  return std::make_unique<EtcdStore>(runtime, network, std::move(member_addresses));
}

}  // namespace epochfs
