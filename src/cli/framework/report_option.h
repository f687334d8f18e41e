#pragma once

// The option --report FILE.

#include "cli/framework/command.h"
#include "cli/report/operation_pages.h"

namespace handoff::cli {

// A file that cannot be created is a usage error, so it is found before the operation starts.
Parameter make_report_parameter();
// A failure becomes the error of `output`, unless that has one.
void write_report(const std::string& path, const Result<report::Page>& page, Output& output);

// Writes the report of a drain or rollout, if the command has --report.
void write_operation_report(Invocation& invocation, const auto& operation, Output& output) {
  if (invocation.has_argument("--report")) {
    const Result<const client::ApiClient*> client = invocation.get_client();
    write_report(invocation.get_string("--report"),
                 client ? report::make_operation_page(**client, operation) : Failure(client.error()), output);
  }
}

}  // namespace handoff::cli
