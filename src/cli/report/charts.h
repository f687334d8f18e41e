#pragma once

// Inline SVG charts. page.cc has their styles. A chart without data is a sentence that says so.

#include <vector>

#include "cli/report/markup.h"
#include "cli/report/quantities.h"

namespace handoff::report {

enum class Color { kBlue, kGreen, kAmber, kRed, kPurple, kGray };

// The horizontal axis that the charts of a page share.
struct TimeRange {
  double start_seconds = 0;
  double end_seconds = 0;
};

struct Span {
  // The spans of one lane are stacked where they overlap.
  std::string lane;
  TimeRange range;
  // The legend's entry for `color`.
  std::string category;
  Color color = Color::kBlue;
  std::string tooltip;
  // Written on or beside the bar, unless the chart has too many spans.
  std::string label;
};

struct Series {
  std::string name;
  Color color = Color::kBlue;
  // Seconds and value, in ascending time.
  std::vector<std::pair<double, double>> points;
};

Markup draw_timeline(std::vector<Span> spans, TimeRange range);
Markup draw_time_series(const std::vector<Series>& series_list, TimeRange range, Unit unit);
// A histogram that marks p50 and p99. Precondition: durations_seconds is sorted.
Markup draw_distribution(const std::vector<double>& durations_seconds);

}  // namespace handoff::report
