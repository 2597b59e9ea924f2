#include "stream/write_variant.h"

#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>

namespace epochfs {

bool IsFeatureEnabled(WriteFeature feature) {
  static const char* const kSetting = std::getenv("EPOCHFS_VARIANT");
  thread_local std::string letters = kSetting != nullptr && *kSetting != '/' ? kSetting : "fjhp";
  thread_local time_t read_time = 0;
  if (kSetting != nullptr && *kSetting == '/' && read_time != time(nullptr)) {
    read_time = time(nullptr);
    std::ifstream(kSetting) >> letters;
  }
  return letters.contains(static_cast<char>(feature));
}

}  // namespace epochfs
