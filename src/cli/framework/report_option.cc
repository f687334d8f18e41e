#include "cli/framework/report_option.h"

#include "cli/client/atomic_file.h"

namespace handoff::cli {

Parameter make_report_parameter() {
  const auto validate_path = [](const std::string& path) -> Result<> {
    RETURN_IF_ERROR(kPathType.validate(path));
    RETURN_IF_ERROR(client::AtomicFile::create(path, /*may_overwrite=*/true));
    return {};
  };
  return {"--report",
          {"FILE.html", validate_path},
          "Write a page with the timeline, the pauses, the RAM and the storage load"};
}

void write_report(const std::string& path, const Result<report::Page>& page, Output& output) {
  const Result<> written =
      page ? client::write_file_atomically(path, page->format_html()) : Failure(page.error());
  if (!written && !output.get_error()) {
    output.set_error({written.error().code, "cannot write the report: " + written.error().message});
  }
}

}  // namespace handoff::cli
