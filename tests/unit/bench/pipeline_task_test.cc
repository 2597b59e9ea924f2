// Checks that verification detects each kind of wrong answer, on a local directory.
#include "bench/workloads/pipeline_task.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "bench/backends/posix_file_system.h"
#include "bench/workloads/directory_tree.h"
#include "bench/workloads/file_operations.h"
#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs::bench {
namespace {

namespace fs = std::filesystem;

class PipelineTaskTest : public testing::Test {
 protected:
  static constexpr uint64_t kSeed = 5;
  static constexpr Duration kStartDelay = 1h;

  void SetUp() override {
    fs::create_directories(parent_path_);
    fs::create_directories((root_path_ / reference_path_).parent_path());
    ASSERT_OK(runtime_->Run(WriteFile(*file_system_, reference_path_,
                                      PlanReferenceFile(kSeed, task_.plan().reference_index),
                                      /*call_size=*/100'003, /*should_fsync=*/false)));
    ASSERT_OK(runtime_->Run(task_.Produce(*file_system_, Clock::now() - kStartDelay)));
    ASSERT_OK(VerifyTask());
  }

  Status VerifyTask() { return runtime_->Run(task_.Verify(*file_system_)); }

  fs::path GetFilePath(NameKind kind = NameKind::kFinalFile) const {
    return parent_path_ / task_.plan().name / FormatEntryName(task_.plan(), kind, 0);
  }

  static void InvertLastByte(const fs::path& path) {
    std::fstream file(path);
    const int byte = file.seekg(-1, std::ios::end).get();
    file.seekp(-1, std::ios::end).put(static_cast<char>(~byte));
  }

  TemporaryDirectory directory_;
  fs::path root_path_ = directory_.path();
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  std::unique_ptr<FileSystem> file_system_ = *OpenPosixFileSystem(root_path_);
  BenchOptions options_{.directory = "bench"};
  PipelineTask task_{options_, kSeed,
                     TaskPlanner(kSeed, /*shared_directory_probability=*/0).PlanTask({})};
  fs::path parent_path_ = root_path_ / GetParentPath(options_, *task_.plan().parent_index);
  std::string reference_path_ = GetReferencePath(options_, task_.plan().reference_index);
};

TEST_F(PipelineTaskTest, LateStartCountsTowardTheFirstFileOnly) {
  EXPECT_GE(task_.small_file_latencies().at(0), kStartDelay);
  EXPECT_LT(task_.small_file_latencies().at(1), kStartDelay);
}

TEST_F(PipelineTaskTest, DeleteLeavesTheParentEmpty) {
  ASSERT_OK(runtime_->Run(task_.Delete(*file_system_)));
  EXPECT_TRUE(fs::is_empty(parent_path_));
}

TEST_F(PipelineTaskTest, DetectsAWrongByte) {
  InvertLastByte(GetFilePath());
  EXPECT_ERROR(VerifyTask(), ErrorCode::kCorrupt);
}

TEST_F(PipelineTaskTest, DetectsAMissingFile) {
  fs::remove(GetFilePath());
  EXPECT_ERROR(VerifyTask(), ErrorCode::kCorrupt);
}

TEST_F(PipelineTaskTest, DetectsAStaleName) {
  fs::copy(GetFilePath(), GetFilePath(NameKind::kTemporaryFile));
  EXPECT_ERROR(VerifyTask(), ErrorCode::kCorrupt);
}

TEST_F(PipelineTaskTest, DetectsAWrongLengthWithoutALookup) {
  for (const uint64_t size : {kReferenceFileSize + 1, kReferenceFileSize - 1}) {
    fs::resize_file(root_path_ / reference_path_, size);
    EXPECT_ERROR(VerifyTask(), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace epochfs::bench
