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

 private:
  Result<Image*> allocate_image(const v1::ImageHeader& header);
  Task<Result<>> write_image(Image& image, ChunkSource read_chunk);
  void seal_image(Image& image, const std::vector<wire::Position>& positions);
  Task<> resolve_interrupted_import(Image& image);
  Task<Result<>> seal_from_storage(Image& image);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
