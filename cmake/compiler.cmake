if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "g++ ${CMAKE_CXX_COMPILER_VERSION} miscompiles temporaries in co_await; use clang++-19")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_OPTIMIZE_DEPENDENCIES ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

set(HANDOFF_SANITIZE "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
if(HANDOFF_SANITIZE)
  add_compile_options(-O1 -fsanitize=${HANDOFF_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${HANDOFF_SANITIZE})
  # One translation unit for each library, whose files must therefore not share a name with internal linkage.
  # journal/decisions/ci-duration.md has the gain.
  set(CMAKE_UNITY_BUILD ON)
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
endif()

option(HANDOFF_FUZZ "Add libFuzzer's coverage instrumentation and build the targets in tests/fuzz" OFF)
if(HANDOFF_FUZZ)
  # Only edge counters, because the ASan tests share this build (journal/decisions/fuzzing.md).
  add_compile_options(-fsanitize=fuzzer-no-link -fno-sanitize-coverage=trace-cmp,indirect-calls,stack-depth)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()
