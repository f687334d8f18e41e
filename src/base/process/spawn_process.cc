#include "base/process/spawn_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"

namespace handoff::uring {
namespace {

// Prepared by the parent, because the child shares its memory and must not allocate.
struct ChildSetup {
  const SubprocessOptions& options;
  const char* program;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  pid_t parent_pid;
  int input_descriptor;
  int output_descriptor;
};

void reset_signals() {
  struct sigaction default_action{};
  default_action.sa_handler = SIG_DFL;
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    sigaction(signal_number, &default_action, nullptr);
  }
  sigset_t empty_set;
  sigemptyset(&empty_set);
  sigprocmask(SIG_SETMASK, &empty_set, nullptr);
}

bool set_child_lifetime(const ChildSetup& setup) {
  if (!setup.options.die_with_parent) {
    return setsid() >= 0;
  }
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == setup.parent_pid;
}

bool set_child_descriptors(const ChildSetup& setup) {
  return dup2(setup.input_descriptor, STDIN_FILENO) >= 0 &&
         (setup.output_descriptor < 0 || (dup2(setup.output_descriptor, STDOUT_FILENO) >= 0 &&
                                          dup2(setup.output_descriptor, STDERR_FILENO) >= 0)) &&
         close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0 &&
         std::ranges::all_of(setup.options.inherited_descriptors,
                             [](int descriptor) { return fcntl(descriptor, F_SETFD, 0) == 0; });
}

// Not inlined, so that the child does not modify the stack frame in which the parent resumes.
[[noreturn, gnu::noinline]] void execute_program(const ChildSetup& setup, int error_descriptor) {
  reset_signals();
  if (set_child_lifetime(setup) && set_child_descriptors(setup)) {
    execvpe(setup.program, setup.arguments.data(), setup.environment.data());
  }
  const int error_number = errno;
  std::ignore = write(error_descriptor, &error_number, sizeof(error_number));
  _exit(EXIT_FAILURE);
}

// posix_spawn cannot set PR_SET_PDEATHSIG, and fork would copy the page tables of the whole cache.
Result<pid_t> start_child(const ChildSetup& setup, const Descriptor& error_writer) {
  sigset_t full_set;
  sigset_t previous_set;
  sigfillset(&full_set);
  pthread_sigmask(SIG_SETMASK, &full_set, &previous_set);
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    execute_program(setup, error_writer.get());
  }
  pthread_sigmask(SIG_SETMASK, &previous_set, nullptr);
  RETURN_IF_ERROR(check_system_call(pid, "vfork for", setup.arguments.front()));
  return pid;
}

Result<std::vector<char*>> make_argument_vector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  for (const std::string& argument : arguments) {
    if (argument.find('\0') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "arguments[{}] contains a NUL byte", pointers.size());
    }
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> make_environment(const std::map<std::string, std::string>& overrides) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string text = *entry; !overrides.contains(text.substr(0, text.find('=')))) {
      entries.push_back(std::move(text));
    }
  }
  for (const auto& [name, value] : overrides) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  return entries;
}

}  // namespace

Result<pid_t> spawn_process(const SubprocessOptions& options, const std::string& program_path) {
  if (options.arguments.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "arguments must contain the program");
  }
  const std::vector<std::string> environment_entries = make_environment(options.environment);
  ASSIGN_OR_RETURN(auto environment, make_argument_vector(environment_entries));
  ASSIGN_OR_RETURN(auto arguments, make_argument_vector(options.arguments));
  const std::string& program = program_path.empty() ? options.arguments.front() : program_path;
  const Descriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(input.get(), "open", "/dev/null"));
  const Descriptor output(
      open(options.output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!options.output_path.empty()) {
    RETURN_IF_ERROR(check_system_call(output.get(), "open", options.output_path));
  }

  // The child writes errno to this pipe on failure. A successful exec closes it.
  std::array<int, 2> error_pipe{};
  RETURN_IF_ERROR(check_system_call(pipe2(error_pipe.data(), O_CLOEXEC), "create pipe for", program));
  const Descriptor error_reader(error_pipe[0]);
  const ChildSetup setup{options,  program.c_str(), std::move(arguments), std::move(environment),
                         getpid(), input.get(),     output.get()};
  ASSIGN_OR_RETURN(const pid_t pid, start_child(setup, Descriptor(error_pipe[1])));

  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &error_number, sizeof(error_number))) > 0) {
    TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
    return make_system_error(error_number, "execute " + program);
  }
  return pid;
}

Result<std::string> get_sibling_program_path(const std::string& name) {
  std::error_code error;
  std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) {
    return make_system_error(error.value(), "read /proc/self/exe");
  }
  return executable.replace_filename(name).string();
}

}  // namespace handoff::uring
