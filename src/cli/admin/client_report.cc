#include "cli/admin/client_report.h"

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "client/activity_counters.h"
#include "map/map_relay.h"

namespace epochfs {
namespace {

using Json = nlohmann::ordered_json;
using Row = Table::value_type;

constexpr std::array kRateKeys = {"metadata_operations_per_s", "read_bytes_per_s",
                                  "written_bytes_per_s"};
constexpr std::array kRateHeaders = {"METADATA OPS/s", "READ/s", "WRITE/s"};
using Rates = std::array<double, kRateKeys.size()>;
using RatesByUid = absl::btree_map<uint32_t, Rates>;

void AddRates(const Rates& rates, Rates& total) {
  std::ranges::transform(total, rates, total.begin(), std::plus());
}

// Omits the users without load.
RatesByUid ComputeRates(const pb::ActivitySample& earlier, const pb::ActivitySample& current) {
  const double seconds = ToSeconds(std::max(Duration(current.time_ns() - earlier.time_ns()), 1ns));
  absl::btree_map<uint32_t, pb::ActivitySample::User> earlier_users;
  for (const auto& user : earlier.users()) earlier_users[user.uid()] = user;
  const auto compute_rate = [&](uint64_t increase) {
    return static_cast<double>(increase) / seconds;
  };
  RatesByUid rates_by_uid;
  for (const auto& user : current.users()) {
    const auto& base = earlier_users[user.uid()];
    const Rates rates = {
        compute_rate(user.metadata_operation_count() - base.metadata_operation_count()),
        compute_rate(user.read_bytes() - base.read_bytes()),
        compute_rate(user.written_bytes() - base.written_bytes())};
    if (rates != Rates{}) rates_by_uid[user.uid()] = rates;
  }
  return rates_by_uid;
}

RatesByUid ComputeClientRates(const Watchers::mapped_type& client, const Watchers& previous) {
  const pb::ActivitySample& current = client.activity().current();
  const auto entry = previous.find(client.instance_id());
  const bool has_previous = entry != previous.end() && entry->second.has_activity() &&
                            entry->second.activity().current().time_ns() < current.time_ns();
  return ComputeRates(
      has_previous ? entry->second.activity().current() : client.activity().earlier(), current);
}

void SetRates(const std::optional<Rates>& rates, Json& object) {
  for (size_t index = 0; index < kRateKeys.size(); ++index)
    object[kRateKeys[index]] = rates ? Json((*rates)[index]) : Json();
}

Rates GetRates(const Json& object) {
  Rates rates{};
  std::ranges::transform(kRateKeys, rates.begin(), [&](const char* key) {
    return object[key].is_null() ? 0.0 : object[key].get<double>();
  });
  return rates;
}

Json DescribeUsers(const RatesByUid& rates_by_uid) {
  Json users = Json::array();
  for (const auto& [uid, rates] : rates_by_uid) {
    users.push_back({{"uid", uid == kUnattributedUid ? Json() : Json(uid)}});
    SetRates(rates, users.back());
  }
  SortByLoad(users);
  return users;
}

Json DescribeLostLocks(const pb::ClientActivity& activity) {
  Json locks = Json::array();
  for (const pb::LostLock& lock : activity.lost_locks()) {
    locks.push_back({{"inode", lock.inode()},
                     {"path", lock.path().empty() ? Json() : Json(lock.path())},
                     {"pid", lock.process_id()}});
  }
  return locks;
}

std::string FormatCell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

struct Column {
  const char* header;
  const char* json_pointer;
};

// The rates follow the first of `columns`.
Table BuildTable(const Json& objects, std::span<const Column> columns) {
  Table table(1);
  for (const Column& column : columns) table[0].emplace_back(column.header);
  table[0].insert(table[0].begin() + 1, kRateHeaders.begin(), kRateHeaders.end());
  for (const Json& object : objects) {
    Row& row = table.emplace_back();
    for (const Column& column : columns)
      row.push_back(FormatCell(object.value(Json::json_pointer(column.json_pointer), Json())));
    const auto [operation_rate, read_rate, write_rate] = GetRates(object);
    Row cells = {fmt::format("{:.0f}", operation_rate),
                 FormatSize(static_cast<uint64_t>(read_rate)),
                 FormatSize(static_cast<uint64_t>(write_rate))};
    if (object[kRateKeys[0]].is_null()) std::ranges::fill(cells, "-");
    row.insert(row.begin() + 1, cells.begin(), cells.end());
  }
  return table;
}

}  // namespace

Task<Watchers> ListWatchers(RpcClient rpc, const ClusterMap& map, bool should_request_activity,
                            Duration timeout) {
  pb::ListWatchersRequest request;
  request.set_should_describe(true);
  request.set_should_request_activity(should_request_activity);
  const auto get_recency = [](const Watchers::mapped_type& watcher) {
    return std::pair(watcher.activity().current().time_ns(), watcher.last_seen_epoch());
  };
  Watchers watchers;
  for (const auto& response :
       co_await ListWatchersOfRelays(rpc, map.ListRelayAddresses(), request, timeout)) {
    if (!response) {
      fmt::print(stderr, "warning: the list may be incomplete: {}\n", response.error().message);
      continue;
    }
    for (const auto& watcher : response->watchers()) {
      // A consumer outlives its blocklisting, as by a restore, and still uses its key.
      if (map.IsBlocklisted(InstanceId{watcher.instance_id()}) &&
          (watcher.role() == ToInteger(Role::kClient) || watcher.is_poll_cancelled())) {
        continue;
      }
      auto& newest = watchers[watcher.instance_id()];
      if (get_recency(watcher) >= get_recency(newest)) newest = watcher;
    }
  }
  co_return watchers;
}

Json BuildClientReport(const Watchers& watchers, const Watchers& previous) {
  Json clients = Json::array();
  RatesByUid cluster_rates;
  for (const auto& [instance_id, client] : watchers) {
    if (client.role() != ToInteger(Role::kClient)) continue;
    const pb::InstanceDescription& description = client.description();
    clients.push_back({{"instance_id", instance_id},
                       {"mount_point", description.mount_point()},
                       {"last_seen_epoch", client.last_seen_epoch()},
                       {"host", description.host()},
                       {"pid", description.process_id()},
                       {"key", client.key_name()},
                       {"version", description.software_version()}});
    const RatesByUid rates_by_uid = ComputeClientRates(client, previous);
    Rates total{};
    for (const auto& [uid, rates] : rates_by_uid) {
      AddRates(rates, total);
      AddRates(rates, cluster_rates[uid]);
    }
    SetRates(client.has_activity() ? std::optional(total) : std::nullopt, clients.back());
    clients.back()["users"] = DescribeUsers(rates_by_uid);
    clients.back()["lost_lock_count"] =
        client.has_activity() ? Json(client.activity().lost_lock_count()) : Json();
    clients.back()["lost_locks"] = DescribeLostLocks(client.activity());
  }
  return {{"clients", std::move(clients)}, {"users", DescribeUsers(cluster_rates)}};
}

void SortByLoad(Json& rows) {
  // The initial totals keep a negligible rate from counting as a large share.
  Rates total = {100, kMiB, kMiB};
  for (const Json& row : rows) AddRates(GetRates(row), total);
  std::ranges::sort(rows.get_ref<Json::array_t&>(), std::greater(), [&](const Json& row) {
    Rates shares = GetRates(row);
    std::ranges::transform(shares, total, shares.begin(), std::divides());
    return std::ranges::max(shares);
  });
}

Table BuildClientTable(const Json& clients, bool is_detailed) {
  std::vector<Column> columns = {{"INSTANCE ID", "/instance_id"},
                                 {"BUSIEST UID", "/users/0/uid"},
                                 {"HOST", "/host"},
                                 {"PID", "/pid"},
                                 {"MOUNT POINT", "/mount_point"}};
  if (is_detailed) {
    columns.insert(
        columns.end() - 1,
        {{"KEY", "/key"}, {"VERSION", "/version"}, {"LAST SEEN EPOCH", "/last_seen_epoch"}});
  }
  return BuildTable(clients, columns);
}

Table BuildLostLockTable(const Json& clients) {
  Table table = {{"FENCED INSTANCE ID", "HOST", "HOLDER PID", "INODE", "PATH OF THE LOST LOCK"}};
  for (const Json& client : clients) {
    for (const Json& lock : client["lost_locks"]) {
      table.push_back({FormatCell(client["instance_id"]), FormatCell(client["host"]),
                       FormatCell(lock["pid"]), FormatCell(lock["inode"]),
                       FormatCell(lock["path"])});
    }
  }
  return table;
}

Table BuildUserTable(const Json& users) {
  return BuildTable(users, std::array{Column{"UID", "/uid"}});
}

}  // namespace epochfs
