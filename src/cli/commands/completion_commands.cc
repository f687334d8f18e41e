#include "cli/commands/command_groups.h"

namespace handoff::cli {
namespace {

// {0} is the body of the case statement, which maps "NOUN VERB" to the words that may follow.
constexpr std::string_view kBashScript = R"sh(_handoff() {{
  local words=() candidates="" index
  for ((index = 1; index < COMP_CWORD; index++)); do
    case "${{COMP_WORDS[index]}}" in
      --config) [[ "${{COMP_WORDS[++index]}}" == = ]] && ((index++)) ;;
      -*) ;;
      *) words+=("${{COMP_WORDS[index]}}") ;;
    esac
  done
  local current="${{COMP_WORDS[COMP_CWORD]}}"
  # Without candidates, bash completes file names.
  COMPREPLY=()
  ((index > COMP_CWORD)) && return
  [[ ${{#words[@]}} -ge 2 && "$current" != -* ]] && return
  case "${{words[*]:0:2}}" in
{0}  esac
  [[ "$current" == -* ]] && candidates+=" --config --json --help"
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}}
complete -o default -F _handoff handoff
)sh";

std::string format_case(const std::string& words, const std::string& candidates) {
  return fmt::format("    \"{}\") candidates=\"{}\" ;;\n", words, candidates);
}

std::string format_group_cases(const CommandGroup& group) {
  std::string cases;
  std::string verbs;
  for (const Command& command : group.commands) {
    verbs += command.verb + " ";
    std::string options;
    for (const Parameter& parameter : command.parameters) {
      options += parameter.name.starts_with('-') ? parameter.name + " " : "";
    }
    cases += format_case(group.noun + " " + command.verb, options);
    verbs += group.has_default_command && &command == group.commands.data() ? options : "";
  }
  return format_case(group.noun, verbs) + cases;
}

Result<Output> generate_bash_script(Invocation& /*invocation*/) {
  std::string cases;
  std::string nouns;
  for (const CommandGroup& group : make_command_groups()) {
    nouns += group.noun + " ";
    cases += format_group_cases(group);
  }
  const std::string script = fmt::format(kBashScript, format_case("", nouns + "--version") + cases);
  return Output().set_field("script", script).set_text(script);
}

}  // namespace

CommandGroup make_completion_commands() {
  return {"completion",
          "Shell completion",
          {{.verb = "bash",
            .help = "Print the completion script for bash",
            .examples = {"> ~/.local/share/bash-completion/completions/handoff"},
            .run = generate_bash_script}}};
}

}  // namespace handoff::cli
