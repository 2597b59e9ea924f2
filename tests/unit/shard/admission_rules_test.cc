#include "shard/store/admission_rules.h"

#include "support/assertions.h"

namespace epochfs {
namespace {

TEST(AdmissionRulesTest, HoldsItsInvariantsInEveryState) {
  for (unsigned bits = 0; bits < 64; ++bits) {
    SCOPED_TRACE(bits);
    const auto is_set = [bits](unsigned index) { return ((bits >> index) & 1U) != 0; };
    const SpaceState state{is_set(0), is_set(1), is_set(2), is_set(3), is_set(4), is_set(5)};
    EXPECT_EQ(DecideAdmission(ChangeKind::kCompletion, state).value(), Admission::kAdmit);
    EXPECT_OK(DecideAdmission(ChangeKind::kDataRemoval, state));
    if (!state.is_checkpoint_refused) EXPECT_OK(DecideAdmission(ChangeKind::kNameRemoval, state));
    EXPECT_EQ(DecideAdmission(ChangeKind::kRepeatable, state) == Admission::kAdmit,
              !state.is_metadata_pool_full && !state.is_feed_pool_full &&
                  !state.is_journal_at_limit && !state.is_feed_at_limit);
    EXPECT_EQ(
        DecideAdmission(ChangeKind::kOptional, state).has_value(),
        !state.is_metadata_pool_full && !state.is_journal_at_limit && !state.is_checkpoint_refused);
    const bool has_checkpoint_space =
        !state.is_metadata_pool_full && !(state.is_journal_at_limit && state.is_checkpoint_refused);
    EXPECT_EQ(DecideAdmission(ChangeKind::kGrowingRemoval, state).has_value(),
              has_checkpoint_space);
    for (const ChangeKind kind :
         {ChangeKind::kRepeatable, ChangeKind::kNameRemoval, ChangeKind::kDataRemoval}) {
      const Result<Admission> admission = DecideAdmission(kind, state);
      EXPECT_FALSE(admission == Admission::kWaitForCheckpoint && state.is_checkpoint_refused);
      EXPECT_FALSE(admission == Admission::kWaitForArchive &&
                   (state.is_archive_refused || kind != ChangeKind::kRepeatable));
    }
  }
}

}  // namespace
}  // namespace epochfs
