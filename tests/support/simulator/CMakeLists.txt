handoff_add_library(handoff_simulator handoff_io GTest::gtest)
