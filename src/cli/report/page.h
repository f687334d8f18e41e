#pragma once

#include <vector>

#include "cli/report/markup.h"

namespace handoff::report {

// A self-contained HTML page without scripts.
class Page {
 public:
  Page(std::string title, std::string subtitle, std::string outcome, bool is_success)
      : title_(std::move(title)),
        subtitle_(std::move(subtitle)),
        outcome_(std::move(outcome)),
        is_success_(is_success) {}

  // Adds a headline value, above all sections.
  void add_metric(std::string_view label, std::string_view value);
  void add_section(std::string_view heading, std::string_view note, const Markup& body);
  // Adds a section unless `rows` is empty.
  void add_table(std::string_view heading, const std::vector<std::string>& column_names,
                 const std::vector<std::vector<std::string>>& rows);

  std::string format_html() const;

 private:
  std::string title_;
  std::string subtitle_;
  std::string outcome_;
  bool is_success_;
  Markup metrics_;
  Markup sections_;
};

}  // namespace handoff::report
