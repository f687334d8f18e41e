#pragma once

#include "api/volume.pb.h"
#include "controller/operations/log_manager.h"
#include "controller/operations/volume_export.h"

namespace handoff::controller {

// Imports and deletes images. It resolves the imports that an earlier leader left incomplete.
class ImageManager {
 public:
  // Returns nullopt after the last chunk.
  using ChunkSource = std::function<Task<Result<std::optional<v1::DataChunk>>>()>;

  ImageManager(const Context& context, LogManager& logs);

  // Deletes the image again on failure.
  Task<Result<>> import_image(v1::ImageHeader header, ChunkSource read_chunk);
  // Precondition: the image exists and has no clones.
  void delete_image(const std::string& name);
  // Whether the image is incomplete, and its import is an earlier leader's.
  bool is_import_interrupted(const std::string& name) const;
  // Deletes an interrupted import whose logs will not regain a quorum. Fails if it was sealed meanwhile.
  Result<> abandon_import(const std::string& name);
  Semaphore& get_export_read_slots() { return export_read_slots_; }

 private:
  Result<stored::Image*> allocate_image(const v1::ImageHeader& header);
  Task<Result<>> write_image(stored::Image& image, ChunkSource read_chunk);
  void seal_image(stored::Image& image, const std::vector<wire::Position>& positions);
  Task<> store_label(wire::LogLayout layout);
  Task<> resolve_interrupted_import(stored::Image& image);
  Task<Result<>> seal_from_storage(stored::Image& image);

  const Context& context_;
  Inventory& inventory_;
  LogManager& logs_;
  Semaphore export_read_slots_{kMaxExportReadCount};
  TaskScope tasks_;
  // Each runs resolve_interrupted_import. The key is the volume's ID.
  std::map<uint64_t, TaskScope> resolutions_;
};

}  // namespace handoff::controller
