# It is loaded into a QEMU that no sanitizer knows of.
add_library(puppet MODULE puppet.cc)
set_target_properties(puppet PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_compile_options(puppet PRIVATE -Wall -Wextra -Werror -fno-sanitize=all)
target_link_options(puppet PRIVATE -fno-sanitize=all)
