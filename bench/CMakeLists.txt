# Component benchmarks: bench/<name>.cc becomes bin/<name>.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE epochfs_cli)
endforeach()
