#include "client_fixture.h"

namespace epochfs {
namespace {

using PathsTest = ClientTest;

TEST_F(PathsTest, ResolvesDotsSlashesAndSymbolicLinks) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const InodeId directory, co_await MakeDirectory(first_, "directory/"));
    CO_ASSERT_OK(co_await first_.MakeSymlink(GetSuperuser(), directory, "absolute", "/directory"));
    CO_ASSERT_OK(co_await first_.MakeSymlink(GetSuperuser(), directory, "relative", "../file"));
    CO_ASSERT_OK(co_await WriteFile(first_, "directory/relative", "content"));
    for (const char* path : {"file", "//./file", "/../file", "directory/absolute/absolute/../file",
                             "directory/absolute/relative"}) {
      EXPECT_EQ(co_await ReadFile(second_, path), "content") << path;
    }
  });
}

TEST_F(PathsTest, ReturnsTheErrorsOfOpen) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "file", "content"));
    CO_ASSERT_OK(co_await first_.MakeSymlink(GetSuperuser(), kRootInodeId, "loop", "loop"));
    CO_ASSERT_OK(co_await first_.MakeSymlink(GetSuperuser(), kRootInodeId, "link", "file"));
    const std::vector<std::tuple<std::string, int, ErrorCode>> cases = {
        {"missing", O_RDONLY, ErrorCode::kNotFound},
        {"missing/file", O_CREAT, ErrorCode::kNotFound},
        {"file/", O_RDONLY, ErrorCode::kNotDirectory},
        {"file/child", O_RDONLY, ErrorCode::kNotDirectory},
        {"file", O_CREAT | O_EXCL, ErrorCode::kAlreadyExists},
        {"/", O_RDONLY, ErrorCode::kIsDirectory},
        {"loop", O_RDONLY, ErrorCode::kSymlinkLoop},
        {"link", O_NOFOLLOW, ErrorCode::kSymlinkLoop},
        {std::string(256, 'n'), O_CREAT, ErrorCode::kNameTooLong},
        {std::string(4096, '/'), O_RDONLY, ErrorCode::kNameTooLong},
    };
    for (const auto& [path, flags, expected_code] : cases) {
      EXPECT_ERROR(co_await OpenFileHandle(second_, path, flags), expected_code) << path;
    }
  });
}

TEST_F(PathsTest, ChecksPermissionsOnCachedState) {
  Credentials user;
  user.set_uid(1000);
  user.set_gid(1000);
  pb::AttributeChanges private_mode;
  private_mode.set_mode(0700);
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await MakeDirectory(first_, "directory"));
    CO_ASSERT_OK(co_await WriteFile(first_, "directory/file", "content"));
    CO_ASSERT_OK(co_await WriteFile(first_, "file", "content"));
    for (const auto& [protected_path, path] :
         {std::pair("directory", "directory/file"), std::pair("file", "file")}) {
      EXPECT_OK(co_await OpenPath(second_, user, path, O_RDONLY));
      CO_ASSERT_OK_AND_ASSIGN(const pb::Attributes attributes,
                              co_await StatPath(first_, protected_path));
      CO_ASSERT_OK(
          co_await first_.SetAttributes(GetSuperuser(), InodeId{attributes.inode()}, private_mode));
      EXPECT_EQ(co_await ReadFile(second_, path), "content");
      EXPECT_ERROR(co_await OpenPath(second_, user, path, O_RDONLY), ErrorCode::kAccessDenied);
    }
  });
}

}  // namespace
}  // namespace epochfs
