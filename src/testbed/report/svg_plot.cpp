#include "testbed/report/svg_plot.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace braidcast {
namespace {

// In pixels.
constexpr double kWidth = 960;
constexpr double kHeight = 280;
constexpr double kLeft = 64;
constexpr double kRight = 790;
constexpr double kTop = 12;
constexpr double kBottom = 236;
constexpr double kLegendRowHeight = 17;

// Returns 1, 2 or 5 times a power of ten, such that `range` has at most `max_count` steps.
double compute_tick_step(double range, double max_count) {
  const double power = std::pow(10, std::floor(std::log10(range / max_count)));
  for (const double factor : {1, 2, 5}) {
    if (range / (power * factor) <= max_count) return power * factor;
  }
  return power * 10;
}

// Long numbers would reach into the axis label.
std::string format_tick(double value, double max_value) {
  if (value == 0 || max_value < 1e5) return fmt::format("{:g}", value);
  return value < 1e6 ? fmt::format("{:g}k", value / 1e3) : fmt::format("{:g}M", value / 1e6);
}

}  // namespace

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()},
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

SvgPlot::SvgPlot(Axes axes) : axes_(std::move(axes)) {
  axes_.x_max = std::max(axes_.x_max, axes_.x_min + 1);
  axes_.y_max = std::max(axes_.y_max, 1.0);
}

const char* SvgPlot::get_color(std::size_t series_index) {
  constexpr std::array kColors{"#1f77b4", "#ff7f0e", "#2ca02c", "#9467bd", "#8c564b",
                               "#e377c2", "#17becf", "#bcbd22", "#7f7f7f", "#aec7e8"};
  return kColors[series_index % kColors.size()];
}

double SvgPlot::to_pixel_x(double x) const {
  return kLeft + (kRight - kLeft) * std::clamp((x - axes_.x_min) / (axes_.x_max - axes_.x_min), 0.0, 1.0);
}

double SvgPlot::to_pixel_y(double y) const { return kBottom - (kBottom - kTop) * std::min(y / axes_.y_max, 1.0); }

void SvgPlot::add_line(const std::vector<std::pair<double, double>>& points, const char* color, double opacity) {
  elements_ += fmt::format(R"(<polyline fill="none" stroke="{}" stroke-opacity="{:.2f}" points=")", color, opacity);
  for (const auto& [x, y] : points) elements_ += fmt::format("{:.0f},{:.0f} ", to_pixel_x(x), to_pixel_y(y));
  elements_ += "\"/>\n";
}

void SvgPlot::add_bar(double x_begin, double x_end, double y_begin, double y_end, const char* color) {
  elements_ +=
      fmt::format(R"(<rect x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}" fill="{}"/>)", to_pixel_x(x_begin),
                  to_pixel_y(y_end), std::max(to_pixel_x(x_end) - to_pixel_x(x_begin) - 1, 1.0),
                  to_pixel_y(y_begin) - to_pixel_y(y_end), color);
}

void SvgPlot::add_marker(double x) {
  elements_ +=
      fmt::format(R"(<path d="M{:.0f} {}V{}" stroke="#d62728" stroke-dasharray="4 3"/>)", to_pixel_x(x), kTop, kBottom);
}

void SvgPlot::add_legend_entry(std::string_view label, const char* color) {
  const double y = kTop + kLegendRowHeight * legend_entry_count_++;
  elements_ += fmt::format(R"(<rect x="{}" y="{}" width="10" height="10" fill="{}"/><text x="{}" y="{}">{}</text>)",
                           kRight + 10, y, color, kRight + 25, y + 10, escape_html(label));
}

std::string SvgPlot::format_svg() const {
  std::string svg = fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}" width="{0}" font-family="sans-serif" font-size="12">)"
      R"(<rect width="{0}" height="{1}" fill="white"/>)",
      kWidth, kHeight);
  const double y_step = compute_tick_step(axes_.y_max, 6);
  for (int tick = 0; tick * y_step <= axes_.y_max; ++tick) {
    const double y = to_pixel_y(tick * y_step);
    svg += fmt::format(R"(<path d="M{} {:.0f}H{}" stroke="#ddd"/><text x="{}" y="{:.0f}" text-anchor="end">{}</text>)",
                       kLeft, y, kRight, kLeft - 6, y + 4, format_tick(tick * y_step, axes_.y_max));
  }
  const double x_step = compute_tick_step(axes_.x_max - axes_.x_min, 16);
  for (auto tick = static_cast<int>(std::ceil(axes_.x_min / x_step)); tick * x_step <= axes_.x_max; ++tick) {
    svg += fmt::format(R"(<text x="{:.0f}" y="{}" text-anchor="middle">{:g}</text>)", to_pixel_x(tick * x_step),
                       kBottom + 16, tick * x_step);
  }
  svg += fmt::format(R"(<text x="{}" y="{}" text-anchor="middle">{}</text>)", (kLeft + kRight) / 2, kHeight - 8,
                     escape_html(axes_.x_label));
  svg += fmt::format(R"svg(<text transform="translate(14 {}) rotate(-90)" text-anchor="middle">{}</text>)svg",
                     (kTop + kBottom) / 2, escape_html(axes_.y_label));
  return svg + elements_ + "</svg>\n";
}

}  // namespace braidcast
