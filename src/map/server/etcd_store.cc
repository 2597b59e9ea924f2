#include "map/server/etcd_store.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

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

Result<std::vector<ConsensusStore::Entry>> DecodeRangeResponse(const Json& response) {
  DecodeRevision(response.at("header").at("revision"));
  std::vector<ConsensusStore::Entry> entries;
  for (const Json& item : response.value("kvs", Json::array())) {
    ConsensusStore::Entry& entry = entries.emplace_back();
    entry.revision = DecodeRevision(item.at("mod_revision"));
    if (!absl::Base64Unescape(item.value("key", ""), &entry.key) ||
        !absl::Base64Unescape(item.value("value", ""), &entry.value)) {
      return MakeError(ErrorCode::kUnavailable, "invalid base64 in a range response");
    }
  }
  return entries;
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
      : http_client_(runtime, network),
        member_addresses_(std::move(member_addresses)),
        member_index_(runtime.GetRandom(member_addresses_.size())) {}

  Task<Result<std::vector<Entry>>> ReadRange(KeyRange range, Duration timeout) override {
    return Post("/v3/kv/range", EncodeRange(range), DecodeRangeResponse, timeout);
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
    return Post("/v3/kv/txn",
                {{"compare", Json::array({guard})}, {"success", std::move(operations)}},
                DecodeTransactionResponse);
  }

  Task<Status> Compact(int64_t revision) override {
    return Post(
        "/v3/kv/compaction", {{"revision", std::to_string(revision)}},
        +[](const Json&) { return Status(); });
  }

 private:
  template <typename T>
  Task<Result<T>> Post(const char* path, Json request, Result<T> (*decode)(const Json&),
                       Duration timeout = kRequestTimeout) {
    const Address address = member_addresses_[member_index_];
    const Result<HttpResponse> response = co_await http_client_.Send(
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
    member_index_ = (member_index_ + 1) % member_addresses_.size();
    co_return MakeError(ErrorCode::kUnavailable, "{} at etcd member {}: {}", path, address,
                        failure);
  }

  HttpClient http_client_;
  std::vector<Address> member_addresses_;
  size_t member_index_;
};

}  // namespace

std::unique_ptr<ConsensusStore> CreateEtcdStore(Runtime& runtime, Network& network,
                                                std::vector<Address> member_addresses) {
  return std::make_unique<EtcdStore>(runtime, network, std::move(member_addresses));
}

}  // namespace epochfs
