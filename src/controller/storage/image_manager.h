#pragma once

#include "controller/storage/volume_export.h"

namespace handoff::controller {

// Imports and deletes images. It resolves the imports that an earlier leader left incomplete.
class ImageManager {
 public:
  ImageManager(const TermContext& context, LogManager& logs);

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
  Result<Image*> allocate_image(const v1::ImageHeader& header);
  Task<Result<>> write_image(Image& image, ChunkSource read_chunk);
  void seal_image(Image& image, const std::vector<wire::Position>& positions);
  Task<> store_label(wire::LogLayout layout);
  Task<> resolve_interrupted_import(Image& image);
  Task<Result<>> seal_from_storage(Image& image);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  Semaphore export_read_slots_{kMaxExportReadCount};
  TaskScope tasks_;
  // Each runs resolve_interrupted_import.
  std::map<VolumeId, TaskScope> resolutions_;
};

}  // namespace handoff::controller
