#pragma once

#include <gtest/gtest-spi.h>

// Marks the check that shows the bug `name` of the README. `statement` must report exactly one
// non-fatal failure, whose message contains `reason`. The test fails if it reports none, or any other.
#define EXPECT_KNOWN_BUG(name, reason, statement) \
  do {                                            \
    SCOPED_TRACE("known bug: " name);             \
    EXPECT_NONFATAL_FAILURE(statement, reason);   \
  } while (false)
