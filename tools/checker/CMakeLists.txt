# The checker must not link a library of src/.
find_package(absl REQUIRED)
handoff_add_library(handoff_checker absl::btree fmt::fmt Threads::Threads)
handoff_add_program(handoff-checker handoff_checker CLI11::CLI11 nlohmann_json::nlohmann_json)
add_subdirectory(measurement)
