// `epochfs info`
#include <absl/strings/str_join.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/admin/admin_connection.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "client/process_options.h"
#include "inspection/path_info.h"

namespace epochfs {
namespace {

struct InfoArguments {
  std::string config_path;
  std::string path;
  bool is_json = false;
};

std::string_view GetTypeName(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

nlohmann::ordered_json ConvertToJson(const pb::Attributes& attributes) {
  return {{"inode", attributes.inode()},
          {"shard", ToInteger(GetShard(InodeId{attributes.inode()}))},
          {"type", GetTypeName(attributes.mode())},
          {"permissions", fmt::format("{:04o}", attributes.mode() & ALLPERMS)},
          {"uid", attributes.uid()},
          {"gid", attributes.gid()},
          {"link_count", attributes.link_count()},
          {"size", attributes.size()},
          {"version", attributes.version()},
          {"split_count", attributes.split_count()}};
}

std::string FormatCode(StripeCode code) {
  return fmt::format("{}+{}", code.data_count, code.parity_count);
}

void PrintInfoAsJson(const PathInfo& info) {
  nlohmann::ordered_json output = ConvertToJson(info.attributes);
  output["extents"] = nlohmann::ordered_json::array();
  for (const auto& [extent, node_names, code] : info.extents) {
    output["extents"].push_back(
        {{"offset", extent.offset()},
         {"length", extent.length()},
         {"segment", extent.segment_id()},
         {"group", extent.group_id()},
         {"code", code == StripeCode() ? nlohmann::ordered_json()
                                       : nlohmann::ordered_json(FormatCode(code))},
         {"nodes", node_names}});
  }
  PrintJson(output);
}

void PrintInfoAsText(const PathInfo& info) {
  const nlohmann::ordered_json fields = ConvertToJson(info.attributes);
  for (const auto& [name, value] : fields.items()) {
    fmt::print("{:<12} {}\n", name + ":",
               value.is_string() ? value.get<std::string>() : value.dump());
  }
  if (info.extents.empty()) return;
  Table rows = {{"OFFSET", "LENGTH", "SEGMENT", "GROUP", "CODE", "NODES"}};
  for (const auto& [extent, node_names, code] : info.extents) {
    rows.push_back({std::to_string(extent.offset()), std::to_string(extent.length()),
                    std::to_string(extent.segment_id()), std::to_string(extent.group_id()),
                    code == StripeCode() ? "-" : FormatCode(code), absl::StrJoin(node_names, ",")});
  }
  fmt::print("\n");
  PrintTable(rows);
}

Task<Status> RunInfo(AdminConnection& connection, const InfoArguments& arguments) {
  ConnectionPool& pool = connection.rpc().pool();
  Client client(pool, MakeProcessClientOptions(connection.map_service().addresses()));
  CO_RETURN_IF_ERROR(co_await client.Start());
  const Result<PathInfo> info = co_await GetPathInfo(client, connection.rpc(), arguments.path);
  co_await client.Stop();
  if (!info) {
    co_return MakeError(info.error().code, "PATH={:?}: {}", arguments.path, info.error().message);
  }
  if (arguments.is_json) {
    PrintInfoAsJson(*info);
  } else {
    PrintInfoAsText(*info);
  }
  co_return {};
}

}  // namespace

void AddInfoCommand(Command root) {
  Command info = root.AddCommand("info", "Show a path's inode, shard, extents and storage nodes",
                                 "epochfs info runs/sample.bam");
  InfoArguments& arguments = SetAdminHandler(info, RunInfo);
  info.AddOption("PATH", &arguments.path, "Relative to the root of the file system").SetRequired();
  info.AddJsonFlag(&arguments.is_json);
}

}  // namespace epochfs
