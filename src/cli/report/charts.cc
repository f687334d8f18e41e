#include "cli/report/charts.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/common/clock.h"
#include "base/metrics/percentile.h"
#include "cli/client/name_order.h"

namespace handoff::report {
namespace {

// In SVG user units.
constexpr double kWidth = 1000;
constexpr double kLeft = 110;
constexpr double kRight = 975;
constexpr double kTop = 24;
constexpr double kBottom = 200;
constexpr double kAxisHeight = 26;
constexpr double kLaneGap = 6;
constexpr double kMinLaneHeight = 14;
constexpr double kMinSpanWidth = 1.5;
constexpr size_t kMaxLaneLabelLength = 15;
constexpr size_t kBinCount = 50;
constexpr size_t kMaxLabelledSpanCount = 200;
constexpr double kLabelledRowHeight = 15;
constexpr double kLabelCharacterWidth = 6.2;
constexpr double kLabelPadding = 4;

// Maps [min, max] to [min_position, max_position].
struct Axis {
  double min;
  double max;
  double min_position;
  double max_position;
  Unit unit;

  double get_position(double value) const {
    return std::lerp(min_position, max_position, std::clamp((value - min) / (max - min), 0.0, 1.0));
  }
};

// Returns a round number that is at least min_step: a power of two for bytes, a divisor of the next larger
// unit for seconds, minutes and hours, and otherwise 1, 2 or 5 times a power of ten.
double choose_tick_step(double min_step, Unit unit) {
  min_step = unit == Unit::kSeconds ? min_step : std::max(min_step, 1.0);
  if (unit == Unit::kBytes || unit == Unit::kBytesPerSecond) {
    return std::exp2(std::ceil(std::log2(min_step)));
  }
  if (unit == Unit::kSeconds && min_step > 10) {
    for (const Duration step :
         std::initializer_list<Duration>{15s, 30s, 1min, 2min, 5min, 10min, 15min, 30min, 1h, 2h, 6h}) {
      if (to_seconds(step) >= min_step) {
        return to_seconds(step);
      }
    }
    return to_seconds(24h) * std::ceil(min_step / to_seconds(24h));
  }
  const double magnitude = std::pow(10, std::floor(std::log10(min_step)));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude >= min_step) {
      return factor * magnitude;
    }
  }
  return 10 * magnitude;
}

// Writes 75 s as 1m15s rather than as a fraction of a minute.
std::string format_tick(double value, Unit unit) {
  const int64_t seconds = std::llround(std::abs(value));
  if (unit != Unit::kSeconds || seconds < 60) {
    return value == 0 ? "0" : format_quantity(value, unit);
  }
  std::string text = value < 0 ? "-" : "";
  for (const auto& [count, suffix] :
       {std::pair(seconds / 3600, 'h'), {seconds / 60 % 60, 'm'}, {seconds % 60, 's'}}) {
    text += count == 0 ? "" : fmt::format("{}{}", count, suffix);
  }
  return text;
}

std::vector<double> list_ticks(const Axis& axis, int max_interval_count) {
  const double step = choose_tick_step((axis.max - axis.min) / max_interval_count, axis.unit);
  std::vector<double> ticks;
  for (auto index = std::llround(std::ceil(axis.min / step)); index * step <= axis.max; ++index) {
    ticks.push_back(index * step);
  }
  return ticks;
}

Axis make_time_axis(TimeRange range) {
  return {range.start_seconds, std::max(range.end_seconds, range.start_seconds + 1e-3), kLeft, kRight,
          Unit::kSeconds};
}

Axis make_value_axis(double max_value, Unit unit) {
  const double step = choose_tick_step(max_value / 5, unit);
  return {0, std::max(1.0, std::ceil(max_value / step)) * step, kBottom, kTop, unit};
}

Markup draw_time_axis(const Axis& axis, double bottom) {
  Markup markup;
  for (const double tick : list_ticks(axis, 12)) {
    markup.append(
        R"(<path class="grid" d="M{0:.1f} {1}V{2}"/><text x="{0:.1f}" y="{2}" dy="18" text-anchor="middle">{3}</text>)",
        axis.get_position(tick), kTop, bottom, format_tick(tick, axis.unit));
  }
  return markup;
}

Markup draw_value_axis(const Axis& axis) {
  Markup markup;
  for (const double tick : list_ticks(axis, 5)) {
    markup.append(
        R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text x="{0}" y="{1:.1f}" dx="-8" dy="4" text-anchor="end">{3}</text>)",
        kLeft, axis.get_position(tick), kRight, format_tick(tick, axis.unit));
  }
  return markup;
}

Markup draw_chart(const std::map<std::string, Color>& legend, const Axis& time_axis, double bottom,
                  const Markup& plot) {
  Markup entries;
  for (const auto& [name, color] : legend) {
    entries.append(R"(<li class="color-{}">{}</li>)", static_cast<int>(color), name);
  }
  return Markup().append(
      R"(<ul class="legend">{}</ul><div class="scroll"><svg viewBox="0 0 {} {}">{}{}</svg></div>)", entries,
      kWidth, bottom + kAxisHeight, draw_time_axis(time_axis, bottom), plot);
}

Markup describe_missing_data() { return Markup().append(R"(<p class="note">Nothing was recorded.</p>)"); }

// The horizontal extent of a span's bar, and of the bar with its label.
struct SpanLayout {
  double bar_left;
  double bar_right;
  double label_left;
  double left;
  double right;
  bool is_label_inside;
};

SpanLayout lay_out_span(const Span& span, const Axis& axis) {
  const double left = axis.get_position(span.range.start_seconds);
  const double right = axis.get_position(span.range.end_seconds);
  const double label_width =
      span.label.empty() ? 0 : (kLabelCharacterWidth * span.label.size()) + (2 * kLabelPadding);
  if (label_width <= right - left) {
    return {left, right, left, left, right, true};
  }
  const double label_left = right + label_width <= kWidth ? right : left - label_width;
  return {left, right, label_left, std::min(left, label_left), std::max(right, label_left + label_width),
          false};
}

// Returns the lane's height. Precondition: `spans` is sorted by start time.
double draw_lane(const std::vector<Span>& spans, const Axis& axis, double top, double min_row_height,
                 Markup& plot) {
  std::vector<double> row_ends;
  std::vector<size_t> row_indexes;
  for (const Span& span : spans) {
    const SpanLayout layout = lay_out_span(span, axis);
    const auto row = std::ranges::find_if(row_ends, [&](double end) { return end <= layout.left; });
    row_indexes.push_back(row - row_ends.begin());
    (row == row_ends.end() ? row_ends.emplace_back() : *row) = layout.right;
  }
  const double height = std::max(kMinLaneHeight, min_row_height * row_ends.size());
  const double row_height = height / row_ends.size();
  const std::string& name = spans.front().lane;
  // The end of a host name is its distinctive part.
  const std::string label =
      name.size() > kMaxLaneLabelLength ? "…" + name.substr(name.size() - kMaxLaneLabelLength + 1) : name;
  plot.append(R"(<text x="{}" y="{:.1f}" dx="-8" dy="4" text-anchor="end">{}<title>{}</title></text>)", kLeft,
              top + (height / 2), label, name);
  for (size_t index = 0; index < spans.size(); ++index) {
    const Span& span = spans[index];
    const SpanLayout layout = lay_out_span(span, axis);
    const double row_top = top + (row_indexes[index] * row_height);
    plot.append(
        R"(<rect class="color-{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{}</title></rect>)",
        static_cast<int>(span.color), layout.bar_left, row_top,
        std::max(kMinSpanWidth, layout.bar_right - layout.bar_left - 1), row_height - 1, span.tooltip);
    if (!span.label.empty()) {
      plot.append(R"(<text class="label{}" x="{:.1f}" y="{:.1f}" dy="3">{}</text>)",
                  layout.is_label_inside ? " inside" : "", layout.label_left + kLabelPadding,
                  row_top + (row_height / 2), span.label);
    }
  }
  return height;
}

}  // namespace

Markup draw_timeline(std::vector<Span> spans, TimeRange range) {
  if (spans.empty()) {
    return describe_missing_data();
  }
  std::ranges::sort(spans, {}, [](const Span& span) { return span.range.start_seconds; });
  std::map<std::string, std::vector<Span>, client::NaturalOrder> lanes;
  std::map<std::string, Color> legend;
  const bool has_labels = spans.size() <= kMaxLabelledSpanCount && !spans.front().label.empty();
  for (Span& span : spans) {
    span.label = has_labels ? span.label : "";
    lanes[span.lane].push_back(span);
    legend[span.category] = span.color;
  }
  const Axis axis = make_time_axis(range);
  Markup plot;
  const double min_row_height = has_labels ? kLabelledRowHeight : std::clamp(40.0 / lanes.size(), 3.0, 9.0);
  double bottom = kTop + kLaneGap;
  for (const auto& [name, lane_spans] : lanes) {
    bottom += draw_lane(lane_spans, axis, bottom, min_row_height, plot) + kLaneGap;
  }
  return draw_chart(legend, axis, bottom, plot);
}

Markup draw_time_series(const std::vector<Series>& series_list, TimeRange range, Unit unit) {
  double max_value = 0;
  std::map<std::string, Color> legend;
  for (const Series& series : series_list) {
    for (const auto& [seconds, value] : series.points) {
      max_value = std::max(max_value, value);
      legend.try_emplace(series.name, series.color);
    }
  }
  if (legend.empty()) {
    return describe_missing_data();
  }
  const Axis time_axis = make_time_axis(range);
  const Axis value_axis = make_value_axis(max_value, unit);
  Markup plot = draw_value_axis(value_axis);
  for (const Series& series : series_list) {
    Markup points;
    for (const auto& [seconds, value] : series.points) {
      points.append("{:.1f},{:.1f} ", time_axis.get_position(seconds), value_axis.get_position(value));
    }
    plot.append(R"(<polyline class="color-{}" points="{}"><title>{}</title></polyline>)",
                static_cast<int>(series.color), points, series.name);
  }
  return draw_chart(legend, time_axis, kBottom, plot);
}

Markup draw_distribution(const std::vector<double>& durations_seconds) {
  if (durations_seconds.empty()) {
    return describe_missing_data();
  }
  const Axis time_axis = make_time_axis({0, durations_seconds.back() * 1.15});
  const double bin_width = time_axis.max / kBinCount;
  std::vector<size_t> counts(kBinCount);
  for (const double seconds : durations_seconds) {
    ++counts[static_cast<size_t>(std::max(seconds, 0.0) / bin_width)];
  }
  const Axis count_axis = make_value_axis(std::ranges::max(counts), Unit::kCount);
  Markup plot = draw_value_axis(count_axis);
  for (size_t index = 0; index < kBinCount; ++index) {
    const double top = count_axis.get_position(counts[index]);
    plot.append(
        R"(<rect class="color-0" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{} to {}: {}</title></rect>)",
        time_axis.get_position(index * bin_width), top, ((kRight - kLeft) / kBinCount) - 1, kBottom - top,
        format_quantity(index * bin_width, Unit::kSeconds),
        format_quantity((index + 1) * bin_width, Unit::kSeconds), counts[index]);
  }
  for (const auto& [percent, anchor, offset] : {std::tuple(50, "end", -5), {99, "start", 5}}) {
    const double seconds = get_percentile(durations_seconds, percent);
    plot.append(
        R"(<path class="marker" d="M{0:.1f} 4V{1}"/><text class="strong" x="{0:.1f}" y="14" dx="{2}" text-anchor="{3}">p{4} {5}</text>)",
        time_axis.get_position(seconds), kBottom, offset, anchor, percent,
        format_quantity(seconds, Unit::kSeconds));
  }
  return draw_chart({{"pauses", Color::kBlue}}, time_axis, kBottom, plot);
}

}  // namespace handoff::report
