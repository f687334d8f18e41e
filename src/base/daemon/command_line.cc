#include "base/daemon/command_line.h"

#include <CLI/CLI.hpp>

#include "base/common/version.h"
#include "base/config/document.h"

namespace handoff::daemon {
namespace {

void declare_flags(CLI::App& parser, const OptionSet& option_set) {
  for (const Option& option : option_set.get_options()) {
    CLI::Option* flag = parser.add_option("--" + option.name)->description(option.help);
    flag->type_name(option.value_name)->default_str(option.default_text);
    if (option.is_list) {
      flag->delimiter(',')->take_all();
    }
  }
}

Result<> apply_config_file(const std::string& path, const Definition& definition,
                           const OptionSet& option_set) {
  ASSIGN_OR_RETURN(const std::string text,
                   definition.read_config ? definition.read_config(path) : config::read_text_file(path));
  ASSIGN_OR_RETURN(const config::Document document, config::Document::parse_text(text, path));
  for (const Option& option : option_set.get_options()) {
    std::string key = option.name;
    std::ranges::replace(key, '-', '_');
    option.read_key(document.get_root(), key);
  }
  return document.finish();
}

Result<> apply_flags(const CLI::App& parser, const OptionSet& option_set) {
  for (const Option& option : option_set.get_options()) {
    const std::vector<std::string>& values = parser.get_option("--" + option.name)->results();
    if (values.empty()) {
      continue;
    }
    if (const Result<> status = option.parse_arguments(values); !status) {
      return make_error(ErrorCode::kInvalidArgument, "--{}: {}", option.name, status.error().message);
    }
  }
  return {};
}

}  // namespace

Result<CommandLine> parse_command_line(int argc, const char* const* argv, const Definition& definition) {
  CommonOptions options = definition.defaults;
  OptionSet option_set = definition.options;
  declare_common_options(option_set, options);

  constexpr size_t kHelpColumnWidth = 40;
  CLI::App parser(definition.description, definition.program_name);
  parser.get_formatter()->column_width(kHelpColumnWidth);
  parser.footer("Example:\n  " + definition.example);
  parser.set_version_flag("--version", definition.program_name + " " + get_software_version() + "\n");
  CLI::Option* config_flag = parser.add_option("--config")->type_name("FILE");
  config_flag->description("TOML file of these options, with '_' for '-'; flags take precedence");
  const CLI::Option* check_flag =
      parser.add_flag("--check-config")->description("Validate the options and exit");
  declare_flags(parser, option_set);
  try {
    parser.parse(argc, argv);
  } catch (const CLI::CallForHelp&) {
    return CommandLine{parser.help()};
  } catch (const CLI::CallForVersion& version) {
    return CommandLine{version.what()};
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }

  if (!config_flag->empty()) {
    RETURN_IF_ERROR(apply_config_file(config_flag->results().front(), definition, option_set));
  }
  RETURN_IF_ERROR(apply_flags(parser, option_set));
  RETURN_IF_ERROR(finish_common_options(options));
  if (check_flag->count() > 0) {
    return CommandLine{"The options are valid.\n"};
  }
  return CommandLine{.options = std::move(options)};
}

}  // namespace handoff::daemon
