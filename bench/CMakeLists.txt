# Component benchmarks: bench/<name>.cc becomes bin/<name>, built only on request.
find_package(benchmark REQUIRED)
file(GLOB benchmark_sources CONFIGURE_DEPENDS *.cc)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE epochfs_test_support benchmark::benchmark)
endforeach()

file(GLOB scale_sources CONFIGURE_DEPENDS scale/*.cc)
add_executable(scale_benchmark ${scale_sources})
target_link_libraries(scale_benchmark PRIVATE epochfs_cli)
if(NOT EPOCHFS_SANITIZERS)
  target_link_libraries(scale_benchmark PRIVATE mimalloc)
  target_sources(scale_benchmark PRIVATE ../src/cli/allocator_main.cc)
endif()

# Needs libcephfs-dev.
add_executable(libcephfs_benchmark EXCLUDE_FROM_ALL peers/libcephfs_benchmark.cc)
target_link_libraries(libcephfs_benchmark PRIVATE epochfs_cli cephfs)
target_compile_definitions(libcephfs_benchmark PRIVATE _FILE_OFFSET_BITS=64)
