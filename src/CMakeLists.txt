# Defines the static library epochfs_<name> from src/<name>. The other arguments are its
# dependencies, so the calls below are the layering of the project.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "[/_]main\\.cc$")
  add_library(epochfs_${name} STATIC ${sources})
  target_include_directories(epochfs_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(epochfs_${name} PUBLIC ${ARGN})
endfunction()

# libspdlog.so exports functions of an older fmt, which would replace those of libfmt.so. They abort
# on a string that ends in incomplete UTF-8.
add_module(base fmt::fmt spdlog::spdlog_header_only prometheus-cpp::core PkgConfig::isal
           Boost::headers absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
           absl::strings)

add_module(runtime epochfs_base RocksDB::rocksdb-shared OpenSSL::SSL Threads::Threads)

add_module(rpc epochfs_runtime epochfs_proto PkgConfig::nettle IPSec_MB)

add_module(config epochfs_rpc tomlplusplus::tomlplusplus)

add_module(map epochfs_rpc nlohmann_json::nlohmann_json)

add_module(etcd epochfs_config epochfs_map)

add_module(stream epochfs_map)

add_module(storage epochfs_stream)

add_module(protocol epochfs_rpc PkgConfig::libxxhash PkgConfig::libzstd)

add_module(shard epochfs_protocol epochfs_stream)

add_module(feed epochfs_shard PkgConfig::libzstd)

add_module(metadata epochfs_feed absl::time)

add_module(client epochfs_protocol epochfs_stream absl::time)

add_module(fuse epochfs_client PkgConfig::fuse3 PkgConfig::liburing absl::synchronization
           absl::time)

# The modules of servers and clients. The load generator is the same with and without a profile.
foreach(name proto base runtime rpc map stream storage protocol shard feed metadata client fuse)
  target_compile_options(epochfs_${name} PRIVATE ${profile_options})
endforeach()

add_module(bench epochfs_client epochfs_feed epochfs_config)

add_module(inspection epochfs_client)

add_module(indexer epochfs_feed epochfs_inspection SQLiteCpp)

add_module(tree epochfs_base PkgConfig::libxxhash Threads::Threads)

add_module(cli epochfs_bench epochfs_etcd epochfs_fuse epochfs_indexer epochfs_metadata
           epochfs_storage epochfs_tree CLI11::CLI11)

add_executable(epochfs cli/main.cc)
target_link_libraries(epochfs PRIVATE epochfs_cli)
if(NOT EPOCHFS_SANITIZERS)  # Sanitizers replace the allocator themselves.
  target_link_libraries(epochfs PRIVATE mimalloc)
  target_sources(epochfs PRIVATE cli/allocator_main.cc)
endif()

# libepochfs.so exports only the functions of include/epochfs/epochfs.h.
file(GLOB c_api_sources CONFIGURE_DEPENDS c_api/*.cc)
add_library(epochfs_shared SHARED ${c_api_sources})
target_include_directories(epochfs_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(epochfs_shared PRIVATE epochfs_client epochfs_config epochfs_feed)
target_link_options(epochfs_shared PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/c_api/exports.map)
set_target_properties(epochfs_shared PROPERTIES OUTPUT_NAME epochfs VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR})

set(version ${PROJECT_VERSION})
execute_process(COMMAND git rev-parse --short HEAD WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
                OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(commit)
  string(APPEND version "+g${commit}")
endif()
set_property(SOURCE base/version.cc PROPERTY COMPILE_DEFINITIONS EPOCHFS_VERSION="${version}")
