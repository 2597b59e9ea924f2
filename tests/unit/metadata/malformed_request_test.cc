// A faulty client sends requests with boundary values in random fields. No server may crash, and
// the shard must keep serving other clients, also after it has replayed those requests' effects.
#include <sys/stat.h>

#include <random>

#include "base/checksum.h"
#include "protocol/lock_methods.h"
#include "stream/storage_methods.h"
#include "support/assertions.h"
#include "support/test_seeds.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

constexpr int kSessionCount = 60;
constexpr int kRequestCountPerSession = 40;

// Fills requests. A field that identifies an object mostly refers to the open `file`.
class RequestGenerator {
 public:
  RequestGenerator(uint64_t seed, pb::EntryResponse file) : random_(seed), file_(std::move(file)) {}

  const pb::EntryResponse& file() const { return file_; }
  bool DrawBool(double probability) { return std::bernoulli_distribution(probability)(random_); }
  template <typename T>
  T Choose(std::initializer_list<T> values) {
    return values.begin()[random_() % values.size()];
  }

  void FillMessage(Message& message) {
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const FieldDescriptor* const field = message.GetDescriptor()->field(index);
      if (field->is_repeated()) {
        while (DrawBool(0.5)) AddValue(message, field);
      } else if (DrawBool(field->has_optional_keyword() ? 0.3 : 0.9)) {
        AddValue(message, field);
      }
    }
  }

 private:
  uint64_t DrawInteger(std::string_view name) {
    if (DrawBool(0.9)) {
      const pb::SegmentGrant& segment = file_.stream().segments(0);
      if (name.ends_with("parent")) return ToInteger(kRootInodeId);
      if (name.contains("inode")) return file_.entry().inode();
      if (name == "stream_id") return file_.stream().stream_id();
      if (name == "segment_id" || name.ends_with("_segments")) return segment.segment_id();
      if (name == "group_id") return segment.group_id();
      if (name.starts_with("part_") || name == "sequence") return random_() % 3;
      if (name == "mode") return Choose({S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, 0}) | 0755;
    }
    if (DrawBool(0.5)) return random_() % 4;
    return Choose<uint64_t>({4096, INT32_MAX, UINT32_MAX, 1ULL << 48, INT64_MAX, UINT64_MAX}) +
           Choose({-1, 0, 1});
  }

  std::string DrawString(std::string_view name) {
    if (name == "write_token" && DrawBool(0.9)) return file_.write_token();
    return Choose<std::string>({"a", "b", "c", "user.a", "file", "", ".", "..", "a/b", "\xff",
                                std::string(1, '\0'), std::string(256, 'x'),
                                std::string(70000, 'x')});
  }

  void AddValue(Message& message, const FieldDescriptor* field) {
    const Reflection& reflection = *message.GetReflection();
    const auto store = [&](auto set, auto add, auto value) {
      (reflection.*(field->is_repeated() ? add : set))(&message, field, value);
    };
    const uint64_t integer = DrawInteger(field->name());
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT32:
        return store(&Reflection::SetUInt32, &Reflection::AddUInt32, integer);
      case FieldDescriptor::CPPTYPE_UINT64:
        return store(&Reflection::SetUInt64, &Reflection::AddUInt64, integer);
      case FieldDescriptor::CPPTYPE_INT64:
        return store(&Reflection::SetInt64, &Reflection::AddInt64, integer);
      case FieldDescriptor::CPPTYPE_ENUM:
        return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue, integer);
      case FieldDescriptor::CPPTYPE_BOOL:
        return store(&Reflection::SetBool, &Reflection::AddBool, DrawBool(0.3));
      case FieldDescriptor::CPPTYPE_STRING:
        return store(&Reflection::SetString, &Reflection::AddString, DrawString(field->name()));
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return FillMessage(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                : *reflection.MutableMessage(&message, field));
      default:
        FAIL() << "no generator for field=" << field->full_name();
    }
  }

  std::mt19937_64 random_;
  pb::EntryResponse file_;
};

// Returns whether the request succeeded.
template <const auto& kMethod>
bool SendRandomRequest(RawSession& session, RequestGenerator& generator) {
  typename std::remove_cvref_t<decltype(kMethod)>::Request request;
  generator.FillMessage(request);
  pb::RequestHeader& header = *request.mutable_header();
  if (generator.DrawBool(0.9)) header.clear_credentials();
  if (generator.DrawBool(0.9)) header.clear_releases();
  if (generator.DrawBool(0.99)) {
    header.clear_shard();
    header.clear_session_id();
    header.clear_epoch();
    header.clear_confirmed_request_id();
  }
  if (generator.DrawBool(0.98)) {  // The session answers no revocation, and would be evicted.
    header.add_exempt_inodes(ToInteger(kRootInodeId));
    header.add_exempt_inodes(generator.file().entry().inode());
  }
  return session.Mutate(kMethod, request).has_value();
}

class MalformedRequestTest : public SingleShardFixture {
 protected:
  // Appends records with random headers, which the recovery of the stream must then read.
  void SendRandomStorageRequests(const RawSession& session, RequestGenerator& generator) {
    const pb::SegmentGrant& grant = generator.file().stream().segments(0);
    const GroupMembers members = cluster.map().FindGroup(GroupId{grant.group_id()})->node_ids;
    const Bytes payload = Bytes::Copy("record");
    for (size_t index = 0; generator.DrawBool(0.7); ++index) {
      pb::AppendRequest append;
      generator.FillMessage(
          generator.DrawBool(0.9) ? static_cast<Message&>(*append.mutable_header()) : append);
      *append.mutable_grant() = grant;
      if (generator.DrawBool(0.9)) append.set_segment_offset(index * payload.size());
      append.set_checksum(ComputeCrc32c(payload.view()));
      pb::ReadSegmentRequest read;
      generator.FillMessage(read);
      for (const NodeId node_id : members) {
        const Address address = cluster.map().FindNode(node_id)->address();
        append.set_node_id(ToInteger(node_id));
        std::ignore = RunTask(session.rpc().Call(kAppend, address, append, {.payload = {payload}}));
        std::ignore = RunTask(session.rpc().Call(kReadSegment, address, read));
      }
    }
  }
};

TEST_F(MalformedRequestTest, ShardSurvivesAndServesOtherClients) {
  int success_count = 0;
  for (int session_index = 0; session_index < kSessionCount; ++session_index) {
    RawSession& session = AddPollingSession();
    ASSERT_OK_AND_ASSIGN(const auto file,
                         CreateWithStream(session, fmt::format("file-{}", session_index)));
    RequestGenerator generator(simulator.driver().GetRandom(UINT64_MAX), file);
    SendRandomStorageRequests(session, generator);
    for (int index = 0; index < kRequestCountPerSession; ++index) {
      const auto send_request = generator.Choose<bool (*)(RawSession&, RequestGenerator&)>(
          {SendRandomRequest<methods::kReleaseGrants>, SendRandomRequest<methods::kLookup>,
           SendRandomRequest<methods::kGetInode>, SendRandomRequest<methods::kReadDirectory>,
           SendRandomRequest<methods::kGetXattr>, SendRandomRequest<methods::kTestLock>,
           SendRandomRequest<methods::kCreate>, SendRandomRequest<methods::kLink>,
           SendRandomRequest<methods::kRemove>, SendRandomRequest<methods::kRename>,
           SendRandomRequest<methods::kSetAttributes>, SendRandomRequest<methods::kSetXattr>,
           SendRandomRequest<methods::kOpenStream>, SendRandomRequest<methods::kAddSegments>,
           SendRandomRequest<methods::kCommitStream>, SendRandomRequest<methods::kSetLock>,
           SendRandomRequest<lock_methods::kGetLink>,
           SendRandomRequest<lock_methods::kReclaimLocks>});
      success_count += send_request(session, generator) ? 1 : 0;
    }
    ASSERT_OK(RunTask(cluster.client().Blocklist({session.instance_id()})));
  }
  EXPECT_GT(success_count, kSessionCount * kRequestCountPerSession / 10);

  FailOver();
  Client& client = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(client, "/intact", "content")));
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/intact")), "content");
  ASSERT_OK_AND_ASSIGN(const auto names, RunTask(ListNames(client, "/")));
  for (const std::string& name : names) {
    ASSERT_OK_AND_ASSIGN(const auto attributes,
                         RunTask(client.Lookup(GetSuperuser(), kRootInodeId, name)));
    if (!S_ISDIR(attributes.mode())) EXPECT_OK(RunTask(UnlinkPath(client, name)));
  }
}

}  // namespace
}  // namespace epochfs
