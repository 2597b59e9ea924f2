// Switches for comparing the write quorum with its alternatives. See journal/write-quorum.md.
#pragma once

namespace epochfs {

enum class WriteFeature : char {
  kFileQuorum = 'f',     // Small records of files go to the fourth member too.
  kJournalQuorum = 'j',  // So do journal batches.
  kHedging = 'h',
  kLatencyAwarePlacement = 'p',
  kTwoBatchesInFlight = '2',
  kFourBatchesInFlight = '4',
};

// The enabled features are the letters of $EPOCHFS_VARIANT, by default "fjhp". If its value starts
// with a slash, they are in that file, which is read again every second.
bool IsFeatureEnabled(WriteFeature feature);

}  // namespace epochfs
