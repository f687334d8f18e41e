#include "cli/framework/command_line.h"

#include <CLI/CLI.hpp>
#include <span>

#include "base/common/version.h"

namespace handoff::cli {
namespace {

constexpr int kUsageExitCode = 2;
constexpr int kPendingExitCode = 3;
constexpr size_t kHelpColumnWidth = 36;

constexpr const char* kRootFooter =
    R"(Exit codes: 0 done, 1 failed or refused, 2 usage error, 3 pending: the message says how to wait for the outcome.

Example:
  handoff cluster up --dir /tmp/demo --hosts 3 --storage 3
  export HANDOFF_CONFIG=/tmp/demo/config.toml
  handoff disk create web-root --size 10G
  handoff vm create web --host host-0 --disk web-root --driver workload
  handoff host drain host-0)";

void declare_parameter(CLI::App& parser, const Parameter& parameter) {
  if (parameter.type.placeholder.empty()) {
    parser.add_flag(parameter.name)->description(parameter.help)->disable_flag_override();
    return;
  }
  CLI::Option* option = parser.add_option(parameter.name)->description(parameter.help);
  option->required(parameter.arity == Arity::kRequired || parameter.arity == Arity::kOneOrMore);
  if (!option->get_positional()) {
    option->type_name(parameter.type.placeholder);
  }
  if (parameter.arity == Arity::kZeroOrMore || parameter.arity == Arity::kOneOrMore) {
    // An optional list takes one value per occurrence, so that positional arguments may follow it.
    option->expected(1, -1)->allow_extra_args(option->get_positional() || option->get_required())->take_all();
    option->delimiter(parameter.type.is_comma_separated ? ',' : '\0');
  }
}

std::string format_footer(const CommandGroup& group, const Command& command) {
  std::string footer = command.notes.empty() ? "" : command.notes + "\n\n";
  footer += "Every command also accepts --config FILE and --json.\n\nExamples:";
  for (const std::string& example : command.examples) {
    footer +=
        fmt::format("\n  handoff {} {}{}{}", group.noun, command.verb, example.empty() ? "" : " ", example);
  }
  return footer;
}

// Does not depend on the parser, so that a usage error is also reported as JSON.
bool has_json_flag(std::span<const char* const> arguments) {
  const auto options_end = std::ranges::find(arguments, std::string_view("--"));
  return std::find(arguments.begin(), options_end, std::string_view("--json")) != options_end;
}

// Returns the index of the first argument from `index` on that is not --json or --config.
size_t skip_global_options(std::span<const char* const> arguments, size_t index) {
  for (; index < arguments.size(); ++index) {
    const std::string_view argument = arguments[index];
    if (argument == "--config") {
      ++index;
    } else if (argument != "--json" && !argument.starts_with("--config=")) {
      break;
    }
  }
  return index;
}

void insert_default_verb(const std::vector<CommandGroup>& groups, std::vector<const char*>& arguments) {
  const size_t noun_index = skip_global_options(arguments, 1);
  const size_t verb_index = skip_global_options(arguments, noun_index + 1);
  if (noun_index >= arguments.size()) {
    return;
  }
  const bool has_word = verb_index < arguments.size();
  const std::string_view word = has_word ? arguments[verb_index] : "";
  const auto group = std::ranges::find(groups, std::string_view(arguments[noun_index]), &CommandGroup::noun);
  if (group == groups.end() || !group->has_default_command || word == "--help") {
    return;
  }
  if (!has_word) {
    if (group->commands.size() == 1) {
      arguments.insert(arguments.begin() + noun_index + 1, group->commands.front().verb.c_str());
    }
    return;
  }
  const auto is_verb = [&](const Command& command) {
    return command.verb == word || std::ranges::count(command.aliases, word) > 0;
  };
  // Without this, a misspelled verb would be reported as a missing option.
  const auto is_required_option = [&](std::string_view argument) {
    return std::ranges::any_of(group->commands.front().parameters, [&](const Parameter& parameter) {
      return parameter.arity == Arity::kRequired && parameter.name == argument.substr(0, argument.find('='));
    });
  };
  if (word.starts_with("--") || (std::ranges::none_of(group->commands, is_verb) &&
                                 std::ranges::any_of(arguments, is_required_option))) {
    arguments.insert(arguments.begin() + verb_index, group->commands.front().verb.c_str());
  }
}

class CommandLine {
 public:
  CommandLine(const std::vector<CommandGroup>& groups, std::span<const char* const> words)
      : words_(words), is_json_(has_json_flag(words)) {
    root_.get_formatter()->column_width(kHelpColumnWidth);
    root_.fallthrough()->require_subcommand(0, 1);
    root_.set_version_flag("--version", get_software_version(), "Print the version and exit");
    root_.add_option("--config", config_path_, "Client config file (default: $HANDOFF_CONFIG)")
        ->type_name("FILE")
        ->take_last();
    root_.add_flag("--json")
        ->description("Print one JSON document on standard output")
        ->disable_flag_override();
    for (const CommandGroup& group : groups) {
      declare_group(group);
    }
    root_.footer(kRootFooter);
  }

  int run_command() {
    try {
      root_.parse(words_.size(), words_.data());
    } catch (const CLI::CallForHelp&) {
      return print_output(Output().set_field("help", root_.help()).set_text(root_.help()));
    } catch (const CLI::CallForVersion&) {
      return print_output(Output()
                              .set_field("version", get_software_version())
                              .set_text(fmt::format("handoff {}\n", get_software_version())));
    } catch (const CLI::ParseError& error) {
      return report_usage_error(error.what());
    }
    const CLI::App* parser = list_selected_parsers().back();
    if (!commands_.contains(parser)) {
      std::fputs(root_.help().c_str(), stderr);
      return report_usage_error("expected a subcommand");
    }
    return invoke_command(*parser, *commands_.at(parser));
  }

 private:
  void declare_group(const CommandGroup& group) {
    CLI::App* group_parser = root_.add_subcommand(group.noun, group.help);
    for (const Command& command : group.commands) {
      CLI::App* parser = group_parser->add_subcommand(command.verb, command.help);
      parser->footer(format_footer(group, command));
      for (const std::string& alias : command.aliases) {
        parser->alias(alias);
      }
      for (const Parameter& parameter : command.parameters) {
        declare_parameter(*parser, parameter);
      }
      commands_[parser] = &command;
    }
    if (group.has_default_command) {
      const Command& command = group.commands.front();
      group_parser->footer(
          fmt::format("'{1}' may be omitted. 'handoff {0} {1} --help' lists the options.\n\n{2}", group.noun,
                      command.verb, format_footer(group, command)));
    }
  }

  std::vector<const CLI::App*> list_selected_parsers() const {
    std::vector parsers{&root_};
    while (!parsers.back()->get_subcommands().empty()) {
      parsers.push_back(parsers.back()->get_subcommands().front());
    }
    return parsers;
  }

  int invoke_command(const CLI::App& parser, const Command& command) const {
    if (root_.count("--config") > 0 && config_path_.empty()) {
      return report_usage_error("--config: the path is empty");
    }
    Arguments arguments;
    for (const Parameter& parameter : command.parameters) {
      const CLI::Option* option = parser.get_option(parameter.name);
      arguments[parameter.name] = option->results();
      // CLI11 parses "," and "[]" as an empty list, for which a rollout would cover every host.
      if (option->empty() && std::ranges::count(parser.parse_order(), option) > 0) {
        return report_usage_error(parameter.name + ": the list is empty");
      }
      for (const std::string& value : arguments[parameter.name]) {
        if (const Result<> status = parameter.type.validate ? parameter.type.validate(value) : Result<>();
            !status) {
          return report_usage_error(parameter.name + ": " + status.error().message);
        }
      }
    }
    Invocation invocation(words_, std::move(arguments), config_path_, is_json_);
    const Result<Output> output = command.run(invocation);
    if (output) {
      return print_output(*output);
    }
    return invocation.has_usage_error() ? report_usage_error(output.error().message)
                                        : print_output(Output().set_error(output.error()));
  }

  int print_output(const Output& output) const {
    const std::string text = is_json_ ? output.format_json() : output.format_text();
    if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
      std::perror("handoff: write to standard output");
      return EXIT_FAILURE;
    }
    if (output.get_error()) {
      std::fputs(fmt::format("handoff: {}\n", output.get_error()->message).c_str(), stderr);
      return output.get_error()->code == ErrorCode::kPending ? kPendingExitCode : EXIT_FAILURE;
    }
    return EXIT_SUCCESS;
  }

  int report_usage_error(const std::string& message) const {
    print_output(Output().set_error({ErrorCode::kInvalidArgument, message}));
    std::string command;
    for (const CLI::App* parser : list_selected_parsers()) {
      command += parser->get_name() + " ";
    }
    std::fputs(fmt::format("Run '{}--help' for usage.\n", command).c_str(), stderr);
    return kUsageExitCode;
  }

  const std::span<const char* const> words_;
  const bool is_json_;
  std::string config_path_;
  CLI::App root_{"Live-migrates VMs whose disks are on replicated storage behind a writeback cache.",
                 "handoff"};
  std::map<const CLI::App*, const Command*> commands_;
};

}  // namespace

int run_command_line(int argc, const char* const* argv, const std::vector<CommandGroup>& groups) {
  std::vector<const char*> arguments(argv, argv + argc);
  insert_default_verb(groups, arguments);
  return CommandLine(groups, arguments).run_command();
}

}  // namespace handoff::cli
