// Every update that the journal decoder accepts must be unchanged after encoding and decoding.
#include <tuple>
#include <vector>

#include "base/log.h"
#include "shard/journal/batch_format.h"

namespace epochfs {
namespace {

using Updates = std::vector<std::tuple<UpdateType, std::string, std::string>>;

Status DecodeUpdates(const Bytes& batch, Updates& updates) {
  return VisitUpdates(batch, [&](const JournalUpdate& update) {
    updates.emplace_back(update.type, update.key, update.value);
  });
}

void CheckBatch(const Bytes& batch) {
  Updates expected_updates;
  const Status status = DecodeUpdates(batch, expected_updates);
  CHECK(status || status.error().code == ErrorCode::kCorrupt);
  BatchBuilder builder;
  for (const auto& [type, key, value] : expected_updates) {
    builder.AddUpdate(type, {static_cast<Table>(key.front()), GetOwner(key)},
                      GetKeyInPartition(key), value);
  }
  Updates updates;
  CHECK(DecodeUpdates(builder.TakeBatch(), updates) && updates == expected_updates);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Bytes journal = Bytes::Copy({reinterpret_cast<const char*>(data), size});
  // The copy lets ASan detect a read that continues into the next batch.
  while (const auto batch = ConsumeBatch(journal)) CheckBatch(Bytes::Copy(batch->view()));
  return 0;
}

}  // namespace epochfs
