#include "report/charts.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "client/name_order.h"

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

// Returns a round number that is at least min_step.
double choose_tick_step(double min_step, Unit unit) {
  double scale = 1;
  if (unit == Unit::kSeconds) {
    scale = std::pow(60, std::clamp(std::floor(std::log(min_step * 3) / std::log(60)), 0.0, 2.0));
    min_step = scale > 1 ? std::max(min_step, scale) : min_step;
  } else {
    min_step = std::max(min_step, 1.0);
    scale = unit == Unit::kCount ? 1 : std::exp2(10 * std::floor(std::log2(min_step) / 10));
  }
  const double magnitude = scale * std::pow(10, std::floor(std::log10(min_step / scale)));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude >= min_step) {
      return factor * magnitude;
    }
  }
  return 10 * magnitude;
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
        axis.get_position(tick), kTop, bottom, format_quantity(tick, axis.unit));
  }
  return markup;
}

Markup draw_value_axis(const Axis& axis) {
  Markup markup;
  for (const double tick : list_ticks(axis, 5)) {
    markup.append(
        R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text x="{0}" y="{1:.1f}" dx="-8" dy="4" text-anchor="end">{3}</text>)",
        kLeft, axis.get_position(tick), kRight, format_quantity(tick, axis.unit));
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

// Returns the lane's height. Precondition: `spans` is sorted by start time.
double draw_lane(const std::vector<Span>& spans, const Axis& axis, double top, double min_row_height,
                 Markup& plot) {
  std::vector<double> row_end_times;
  std::vector<size_t> row_indexes;
  for (const Span& span : spans) {
    const auto row =
        std::ranges::find_if(row_end_times, [&](double time) { return time <= span.range.start_seconds; });
    row_indexes.push_back(row - row_end_times.begin());
    (row == row_end_times.end() ? row_end_times.emplace_back() : *row) = span.range.end_seconds;
  }
  const double height = std::max(kMinLaneHeight, min_row_height * row_end_times.size());
  const double row_height = height / row_end_times.size();
  const std::string& name = spans.front().lane;
  // The end of a host name is its distinctive part.
  const std::string label =
      name.size() > kMaxLaneLabelLength ? "…" + name.substr(name.size() - kMaxLaneLabelLength + 1) : name;
  plot.append(R"(<text x="{}" y="{:.1f}" dx="-8" dy="4" text-anchor="end">{}<title>{}</title></text>)", kLeft,
              top + (height / 2), label, name);
  for (size_t index = 0; index < spans.size(); ++index) {
    const Span& span = spans[index];
    const double left = axis.get_position(span.range.start_seconds);
    plot.append(
        R"(<rect class="color-{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{}</title></rect>)",
        static_cast<int>(span.color), left, top + (row_indexes[index] * row_height),
        std::max(kMinSpanWidth, axis.get_position(span.range.end_seconds) - left - 1), row_height - 1,
        span.tooltip);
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
  for (const Span& span : spans) {
    lanes[span.lane].push_back(span);
    legend[span.category] = span.color;
  }
  const Axis axis = make_time_axis(range);
  Markup plot;
  const double min_row_height = std::clamp(40.0 / lanes.size(), 3.0, 9.0);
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
