#pragma once

namespace handoff::sim {

// A real memory file, for CacheOptions::memory_fd.
class MemoryFile {
 public:
  MemoryFile();
  ~MemoryFile();
  MemoryFile(MemoryFile&& other) noexcept;
  MemoryFile& operator=(MemoryFile&& other) noexcept;

  int get_descriptor() const { return descriptor_; }
  // Returns what a SIGKILL at this instant would leave. A simulated kill runs destructors, which change the
  // original.
  MemoryFile copy_contents() const;

 private:
  int descriptor_;
};

}  // namespace handoff::sim
