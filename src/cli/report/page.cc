#include "cli/report/page.h"

#include "cli/report/charts.h"

namespace handoff::report {
namespace {

// .color-N follows the enum Color. It has no character that Markup escapes.
constexpr std::string_view kStyleSheet = R"css(
:root { color-scheme: light dark; --page: #f4f5f7; --card: #fff; --text: #1b2330; --muted: #5b6575; --line: #e0e4ea; }
@media (prefers-color-scheme: dark) {
  :root { --page: #12161c; --card: #1b212a; --text: #e6eaf0; --muted: #9aa5b4; --line: #303946; }
}
.color-0 { --color: #2f78d0; } .color-1 { --color: #16865e; } .color-2 { --color: #e39a1b; }
.color-3 { --color: #d03b3b; } .color-4 { --color: #9466d6; } .color-5 { --color: #8a94a3; }
body { max-width: 1080px; margin: 0 auto; padding: 24px 16px; background: var(--page); color: var(--text);
  font: 14px/1.45 system-ui, sans-serif; }
h1 { margin: 0; font-size: 26px; }
h1 span { margin-left: 8px; padding: 3px 12px; border-radius: 14px; background: var(--color); color: #fff;
  font-size: 14px; vertical-align: middle; }
h2 { margin: 0; font-size: 16px; }
.note { margin: 2px 0 0; color: var(--muted); overflow-wrap: anywhere; }
dl { display: grid; grid-template-columns: repeat(auto-fit, minmax(150px, 1fr)); gap: 12px; margin: 18px 0 0; }
dl div, section { padding: 14px 16px; border: 1px solid var(--line); border-radius: 8px; background: var(--card); }
dt { color: var(--muted); font-size: 13px; }
dd { margin: 0; font-size: 22px; font-weight: 600; }
section { margin-top: 12px; break-inside: avoid; }
.scroll { overflow: auto; }
@media screen { .scroll { max-height: 900px; } }
.legend { display: flex; flex-wrap: wrap; gap: 0 18px; margin: 8px 0 0; padding: 0; list-style: none; }
.legend li { padding-left: 6px; border-left: 12px solid var(--color); font-size: 13px; line-height: 12px; margin-top: 4px; }
svg { display: block; min-width: 720px; }
text { fill: var(--muted); font-size: 12px; }
text.strong { fill: var(--text); font-weight: 600; }
text.label { fill: var(--text); font: 10px monospace; pointer-events: none; }
text.inside { fill: #fff; }
rect { fill: var(--color); }
rect:hover { fill: var(--text); }
polyline { fill: none; stroke: var(--color); stroke-width: 2; stroke-linejoin: round; }
.grid { stroke: var(--line); }
.marker { stroke: var(--text); stroke-dasharray: 3 3; }
table { width: 100%; margin-top: 8px; border-collapse: collapse; }
th, td { padding: 5px 16px 5px 0; border-top: 1px solid var(--line); text-align: left; vertical-align: top; }
td:not(:last-child) { white-space: nowrap; }
pre { margin: 8px 0 0; overflow: auto; font-size: 13px; }
)css";

}  // namespace

void Page::add_metric(std::string_view label, std::string_view value) {
  metrics_.append("<div><dt>{}</dt><dd>{}</dd></div>\n", label, value);
}

void Page::add_section(std::string_view heading, std::string_view note, const Markup& body) {
  sections_.append("<section><h2>{}</h2><p class=\"note\">{}</p>{}</section>\n", heading, note, body);
}

void Page::add_table(std::string_view heading, const std::vector<std::string>& column_names,
                     const std::vector<std::vector<std::string>>& rows) {
  if (rows.empty()) {
    return;
  }
  Markup cells;
  for (const std::string& name : column_names) {
    cells.append("<th>{}</th>", name);
  }
  for (const std::vector<std::string>& row : rows) {
    cells.append("</tr>\n<tr>");
    for (const std::string& cell : row) {
      cells.append("<td>{}</td>", cell);
    }
  }
  add_section(heading, "", Markup().append(R"(<div class="scroll"><table><tr>{}</tr></table></div>)", cells));
}

std::string Page::format_html() const {
  return Markup()
      .append(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{0}: {1}</title>
<style>{2}</style>
</head>
<body>
<h1>{0} <span class="color-{3}">{1}</span></h1>
<p class="note">{4}</p>
<dl>{5}</dl>
{6}</body>
</html>
)",
              title_, outcome_, kStyleSheet, static_cast<int>(is_success_ ? Color::kGreen : Color::kRed),
              subtitle_, metrics_, sections_)
      .get_source();
}

}  // namespace handoff::report
