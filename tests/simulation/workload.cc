#include "simulation/workload.h"

#include <cstdlib>

namespace epochfs {

std::string Workload::EncodeRecord(uint64_t value, size_t size) {
  std::string record = fmt::format("{:08}", value);
  while (record.size() < size) record += record;
  record.resize(size);
  return record;
}

uint64_t Workload::DecodeRecord(std::string_view record, size_t size) {
  const uint64_t value = std::strtoull(std::string(record.substr(0, 8)).c_str(), nullptr, 10);
  EXPECT_TRUE(record == EncodeRecord(value, size))
      << "torn record of value=" << value << " with size=" << record.size();
  return value;
}

Task<> Workload::SleepOccasionally() {
  if (random_.DrawInteger(8) == 0)
    co_await simulator_.driver().Sleep(random_.DrawDuration({0s, 2s}));
}

}  // namespace epochfs
