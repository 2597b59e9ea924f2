# Component benchmarks: bench/<name>.cc becomes bin/<name>, built only on request.
find_package(benchmark REQUIRED)
file(GLOB benchmark_sources CONFIGURE_DEPENDS *.cc)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE epochfs_test_support benchmark::benchmark)
endforeach()
