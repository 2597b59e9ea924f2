// The formats and requests that a cluster may use. docs/formats.md lists those of each level.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"

namespace epochfs {

enum class FeatureLevel : uint8_t {
  kLevel1 = 1,  // Release 0.2.0, which reports no level.
  kLevel2 = 2,  // Release 0.3.0.
};

// This build runs at this level and at the previous one.
inline constexpr FeatureLevel kHighestFeatureLevel = FeatureLevel::kLevel2;

// An absent field is level 1. A later release also supports every level of this build.
constexpr FeatureLevel DecodeFeatureLevel(uint32_t value) {
  if (value == 0) return FeatureLevel::kLevel1;
  return value < ToInteger(kHighestFeatureLevel) ? static_cast<FeatureLevel>(value)
                                                 : kHighestFeatureLevel;
}

// Fails with kUnsupported, and names `feature` and `epochfs cluster upgrade`, if `cluster_level` is
// below `required_level`.
Status CheckFeatureLevel(FeatureLevel cluster_level, FeatureLevel required_level,
                         std::string_view feature);

// The versions of a format that has one for each level, so that an earlier release refuses what a
// cluster has written at a later level.
struct FormatVersions {
  uint32_t at_level_1;  // Lower versions are those of releases before 0.2.0.

  constexpr uint32_t GetVersion(FeatureLevel level) const {
    return at_level_1 + ToInteger(level) - 1;
  }
  constexpr uint32_t GetHighestVersion() const { return GetVersion(kHighestFeatureLevel); }
  constexpr bool IsKnown(uint32_t version) const {
    return version >= 1 && version <= GetHighestVersion();
  }
  constexpr FeatureLevel GetLevel(uint32_t version) const {
    return DecodeFeatureLevel(version < at_level_1 ? 0 : version - at_level_1 + 1);
  }
};

}  // namespace epochfs
