include(GoogleTest)

add_library(caravan_options INTERFACE)
target_include_directories(caravan_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(caravan_options INTERFACE
  -Wall -Wextra -Werror -Wno-missing-field-initializers
  # GCC 12 reports these inside std::string and std::optional (GCC bugs 105329 and 80635).
  $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized>)

set(caravan_test_timeout 300)
add_library(caravan_test_main STATIC tests/main.cc)
target_link_libraries(caravan_test_main PUBLIC caravan_options GTest::gmock)
target_include_directories(caravan_test_main PUBLIC tests)
target_compile_definitions(caravan_test_main PRIVATE CARAVAN_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

# Says that this folder's tests run in simulated time. No verdict of theirs depends on the machine's
# speed, so they get only the processors that other tests leave, and the timeout only catches a hang.
macro(caravan_simulated_time)
  set_property(DIRECTORY PROPERTY LABELS simulated)
  set(caravan_test_timeout 1800)
endmacro()

# caravan_library(NAME [FOLDERS folder...] [USES target...] [TEST_USES target...])
#
# Makes this folder, with any FOLDERS, the library caravan::NAME. Files named *_test.cc become the
# program NAME_test, and main.cc is left for the caller.
function(caravan_library name)
  cmake_parse_arguments(ARG "" "" "FOLDERS;USES;TEST_USES" ${ARGN})
  list(TRANSFORM ARG_FOLDERS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${ARG_FOLDERS})
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")

  add_library(caravan_${name} STATIC ${sources})
  add_library(caravan::${name} ALIAS caravan_${name})
  target_link_libraries(caravan_${name} PUBLIC caravan_options ${ARG_USES})

  if(tests)
    caravan_test(${name}_test SOURCES ${tests} USES caravan::${name} ${ARG_TEST_USES})
  endif()
endfunction()

# caravan_test(NAME SOURCES file... USES target...)
function(caravan_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;USES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  target_compile_definitions(${name} PRIVATE CARAVAN_TEST)
  target_link_libraries(${name} PRIVATE ${ARG_USES} caravan_test_main)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
    PROPERTIES TIMEOUT ${caravan_test_timeout})
endfunction()

# caravan_proto(NAME [GRPC] [USES target...])
#
# Compiles proto/NAME.proto into the library caravan::NAME_proto, included as "proto/NAME.pb.h".
function(caravan_proto name)
  cmake_parse_arguments(ARG "GRPC" "" "USES" ${ARGN})
  set(in ${PROJECT_SOURCE_DIR}/proto)
  set(out ${PROJECT_BINARY_DIR}/proto)
  set(generated ${out}/${name}.pb.cc ${out}/${name}.pb.h)
  set(flags --cpp_out=${out})
  if(ARG_GRPC)
    list(APPEND generated ${out}/${name}.grpc.pb.cc ${out}/${name}.grpc.pb.h)
    list(APPEND flags --grpc_out=${out} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    list(APPEND ARG_USES PkgConfig::grpc)
  endif()
  add_custom_command(
    OUTPUT ${generated}
    COMMAND protobuf::protoc -I ${in} ${flags} ${name}.proto
    DEPENDS ${in}/${name}.proto)

  add_library(caravan_${name}_proto STATIC ${generated})
  add_library(caravan::${name}_proto ALIAS caravan_${name}_proto)
  target_include_directories(caravan_${name}_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR} ${out})
  target_link_libraries(caravan_${name}_proto PUBLIC protobuf::libprotobuf ${ARG_USES})
endfunction()
