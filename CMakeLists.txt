cmake_minimum_required(VERSION 3.25)
project(epochfs VERSION 0.3.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers)
add_link_options(-fuse-ld=lld-19)

set(EPOCHFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
if(EPOCHFS_SANITIZERS)
  add_compile_options(-fsanitize=${EPOCHFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${EPOCHFS_SANITIZERS})
endif()

# Profile-guided optimization (journal/profile-guided-optimization.md).
option(EPOCHFS_INSTRUMENTED "Record the profile for scripts/update-profile.sh" OFF)
# Otherwise the profile's name for a function with internal linkage has the checkout's path.
set(profile_name_option "SHELL:-mllvm -static-func-full-module-prefix=false")
if(EPOCHFS_INSTRUMENTED)
  set(profile_options -fprofile-generate ${profile_name_option})
  add_link_options(-fprofile-generate)
elseif(NOT EPOCHFS_SANITIZERS)
  set(text_profile ${PROJECT_SOURCE_DIR}/packaging/optimization.proftext)
  file(SHA1 ${text_profile} profile_hash)  # A changed profile changes each compiler command.
  set(profile ${profile_hash}.profdata)  # Ninja's relative path lets checkouts share ccache.
  if(NOT EXISTS ${PROJECT_BINARY_DIR}/${profile})
    execute_process(COMMAND llvm-profdata-19 merge ${text_profile} -o ${profile}
                    WORKING_DIRECTORY ${PROJECT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
  endif()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${text_profile})
  # A function that has changed since the training is compiled as without a profile.
  set(profile_options -fprofile-use=${profile} ${profile_name_option} -Wno-backend-plugin
                      -ffunction-sections -fsplit-machine-functions)
  add_link_options(LINKER:-z,keep-text-section-prefix)
endif()

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(RocksDB REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(mimalloc REQUIRED)
find_package(spdlog REQUIRED)
find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(libxxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET nettle hogweed)

add_subdirectory(proto)
add_subdirectory(src)
add_subdirectory(bench)
add_subdirectory(packaging)

enable_testing()
add_subdirectory(tests)
