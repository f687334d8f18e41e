#pragma once

// The option --report FILE.

#include "cli/command.h"
#include "report/load_sampler.h"
#include "report/operation_pages.h"

namespace handoff::cli {

// A file that cannot be created is a usage error, so it is found before the operation starts.
Parameter make_report_parameter();
// A failure becomes the error of `output`, unless that has one.
void write_report(const std::string& path, const Result<report::Page>& page, Output& output);

// The report of a drain or rollout. Without --report, it does nothing.
class OperationReport {
 public:
  // Starts to sample the cluster's load.
  static Result<OperationReport> start(Invocation& invocation);

  void write_page(const auto& operation, Output& output) {
    if (sampler_) {
      write_report(path_, report::make_operation_page(*client_, operation, sampler_->stop_sampling()),
                   output);
    }
  }

 private:
  std::string path_;
  const client::ApiClient* client_ = nullptr;
  std::unique_ptr<report::LoadSampler> sampler_;
};

}  // namespace handoff::cli
