# It is loaded into a QEMU that no sanitizer knows of, so it uses none of our libraries.
add_library(caravan-shim MODULE disk_bounce.cc seal.cc shim.cc)
target_link_libraries(caravan-shim PRIVATE PkgConfig::seccomp)
set_target_properties(caravan-shim PROPERTIES
  PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_include_directories(caravan-shim PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(caravan-shim PRIVATE -Wall -Wextra -Werror -fno-sanitize=all -fno-exceptions)
target_link_options(caravan-shim PRIVATE -fno-sanitize=all)
