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
  Semaphore& get_export_read_slots() { return export_read_slots_; }

 private:
  Result<stored::Image*> allocate_image(const v1::ImageHeader& header);
  Task<Result<>> write_image(stored::Image& image, ChunkSource read_chunk);
  void seal_image(stored::Image& image, const std::vector<wire::Position>& positions);
  Task<> resolve_interrupted_import(stored::Image& image);
  Task<Result<>> seal_from_storage(stored::Image& image);

  const Context& context_;
  Inventory& inventory_;
  LogManager& logs_;
  Semaphore export_read_slots_{kMaxExportReadCount};
  TaskScope tasks_;
};

}  // namespace handoff::controller
