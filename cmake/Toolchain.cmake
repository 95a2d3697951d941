set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Line tables are enough for stack traces and profiles, and cost little to build.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_link_options(-Wl,--as-needed)

# Sanitizers find memory errors and races; neither that gain nor their cost was measured. They are
# off because they slow the programs. Turn them on, by the presets asan and tsan, to test a change.
# No journal entry weighs them, but journal/locks.md says what the thread sanitizer checks.
set(CARAVAN_SANITIZE "" CACHE STRING "The sanitizers to build with, such as address,undefined")
if(CARAVAN_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${CARAVAN_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CARAVAN_SANITIZE})
endif()
if(CARAVAN_SANITIZE STREQUAL "thread")
  # Protobuf's headers add fields to its maps when they see this macro, which Debian's library does
  # not have. The standard library still has to know.
  add_compile_options(-U__SANITIZE_THREAD__ -D_GLIBCXX_TSAN=1)
endif()

# The fuzzers found one bug, and caught three of four planted ones from an empty corpus
# (journal/fuzzing.md). They are off because they need clang, and instrument all the code. Turn them
# on, by `./dev fuzz`, after changing the protocol or a parser.
option(CARAVAN_FUZZ "Build the fuzzers, which needs clang")
if(CARAVAN_FUZZ)
  # Seeds and tampering find the magic numbers, so tracing comparisons would only cost speed.
  add_compile_options(-O2 -fsanitize=fuzzer-no-link -fno-sanitize-coverage=trace-cmp)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER
    env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
