#pragma once

#include <utility>

#include "host/cache/region/publication.h"

namespace handoff::cache {

// Calls `observer` at each instant at which a crash would leave another state of a cache region.
class ScopedStepObserver {
 public:
  explicit ScopedStepObserver(std::function<void()> observer)
      : observer_(std::move(observer)), previous_(std::exchange(publication_step_observer, &observer_)) {}
  ~ScopedStepObserver() { publication_step_observer = previous_; }
  ScopedStepObserver(const ScopedStepObserver&) = delete;
  ScopedStepObserver& operator=(const ScopedStepObserver&) = delete;

 private:
  const std::function<void()> observer_;
  const std::function<void()>* const previous_;
};

}  // namespace handoff::cache
