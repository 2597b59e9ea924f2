find_package(GTest REQUIRED)

# The simulated runtime and the fixtures that several test programs share.
file(GLOB_RECURSE support_sources CONFIGURE_DEPENDS support/*.cc)
add_library(epochfs_test_support STATIC ${support_sources})
target_include_directories(epochfs_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(epochfs_test_support PUBLIC epochfs_cli GTest::gmock)

# Registers a GoogleTest program as several tests, which ctest runs in parallel.
function(add_sharded_test program shard_count)
  foreach(shard_number RANGE 1 ${shard_count})
    math(EXPR shard_index "${shard_number} - 1")
    add_test(NAME ${program}.${shard_index} COMMAND ${program})
    set_tests_properties(${program}.${shard_index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endfunction()

# One program per module: tests/unit/<module>/*.cc becomes bin/<module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE epochfs_test_support GTest::gmock_main)
  add_sharded_test(${module}_test 3)
endforeach()

# tests/integration/security/test_security.py runs it against a real cluster.
add_executable(authorization_test integration/security/authorization_test.cc)
target_link_libraries(authorization_test PRIVATE epochfs_test_support GTest::gmock_main)

if(EPOCHFS_SANITIZERS)
  pkg_check_modules(python REQUIRED IMPORTED_TARGET python3-embed)
  add_executable(sanitized_python integration/sanitized_python.c)
  target_link_libraries(sanitized_python PRIVATE PkgConfig::python)
  set_target_properties(sanitized_python PROPERTIES LINKER_LANGUAGE CXX ENABLE_EXPORTS ON)
endif()

# libFuzzer programs: tests/fuzz/<name>.cc becomes bin/<name>, built only by scripts/fuzz.sh.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS fuzz/*.cc)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE epochfs_shard epochfs_storage -fsanitize=fuzzer)
endforeach()

# The whole cluster under random faults.
file(GLOB simulation_sources CONFIGURE_DEPENDS simulation/*.cc)
add_executable(simulation_test ${simulation_sources})
target_link_libraries(simulation_test PRIVATE epochfs_test_support GTest::gmock_main)
if(NOT EPOCHFS_SANITIZERS)
  target_link_libraries(simulation_test PRIVATE mimalloc)
endif()
add_sharded_test(simulation_test 12)
