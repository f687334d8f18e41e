#include <unistd.h>

#include <sstream>

#include "base/common/names.h"
#include "cli/commands/command_groups.h"
#include "cli/local_cluster/certificate_directory.h"

namespace handoff::cli {
namespace {

using cluster::CertificateDirectory;
using cluster::CertificateSubject;

constexpr uint64_t kMaxValidityDays = 3650;

// "NAME" or "NAME=ADDRESS,ADDRESS".
Result<CertificateSubject> parse_node(const std::string& text) {
  std::istringstream fields(text);
  CertificateSubject subject;
  std::getline(fields, subject.name, '=');
  RETURN_IF_ERROR(validate_name("node", subject.name));
  subject.alternative_names.push_back(subject.name);
  for (std::string address; std::getline(fields, address, ',');) {
    subject.alternative_names.push_back(address);
  }
  return subject;
}

std::vector<CertificateSubject> list_subjects(const Invocation& invocation) {
  std::vector<CertificateSubject> subjects;
  for (const cluster::NodeRole role : cluster::kNodeRoles) {
    for (const std::string& text : invocation.get_strings(fmt::format("--{}", get_role_name(role)))) {
      subjects.emplace_back(parse_node(text).value()).role = role;
    }
  }
  for (const std::string& name : invocation.get_strings("--operator")) {
    subjects.push_back({.name = name});
  }
  for (const std::string& name : invocation.get_strings("--monitor")) {
    subjects.push_back({.name = name, .is_monitor = true});
  }
  return subjects;
}

std::chrono::days get_validity(const Invocation& invocation) {
  return std::chrono::days(
      invocation.get_integer("--days").value_or(security::CertificateRequest().validity.count()));
}

// Appends the paths of the files that it creates to created_paths.
Result<Output> create_files(bool is_new_authority, const Invocation& invocation,
                            std::vector<std::string>& created_paths) {
  const CertificateDirectory directory(invocation.get_string("--dir"));
  if (is_new_authority) {
    RETURN_IF_ERROR(directory.create_authority());
    created_paths = {directory.get_authority_certificate_path(), directory.get_authority_key_path()};
  }
  Output output;
  output.set_field("ca", directory.get_authority_certificate_path())
      .set_field("ca_key", directory.get_authority_key_path())
      .set_field("certificates", std::vector<std::string>())
      .set_columns("certificates",
                   {{"ROLE", "role"}, {"NAME", "name"}, {"CERTIFICATE", "cert"}, {"KEY", "key"}});
  for (const CertificateSubject& subject : list_subjects(invocation)) {
    RETURN_IF_ERROR(directory.issue_certificate(subject, get_validity(invocation)));
    const security::TlsFiles files = directory.get_tls_files(subject);
    created_paths.insert(created_paths.end(), {files.certificate, files.key});
    output.append_row("certificates", Output()
                                          .set_field("role", std::string(subject.get_role_name()))
                                          .set_field("name", subject.name)
                                          .set_field("cert", files.certificate)
                                          .set_field("key", files.key));
  }
  return output;
}

// A failed command leaves no file, so that it can be corrected and repeated.
Result<Output> issue_certificates(bool is_new_authority, Invocation& invocation) {
  if (!is_new_authority && list_subjects(invocation).empty()) {
    return invocation.make_usage_error("expected at least one node or operator");
  }
  std::vector<std::string> created_paths;
  Result<Output> output = create_files(is_new_authority, invocation, created_paths);
  if (!output) {
    for (const std::string& path : created_paths) {
      unlink(path.c_str());
    }
  }
  return output;
}

Result<Output> renew_certificates(Invocation& invocation) {
  const CertificateDirectory directory(invocation.get_string("--dir"));
  ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                   directory.renew_certificates(get_validity(invocation)));
  return Output().set_field("certificates", paths);
}

Parameters make_common_parameters() {
  return {{"--dir", kPathType, "Directory of the authority and the certificates", Arity::kRequired},
          {"--days", make_integer_type(1, kMaxValidityDays), "Validity of the certificates (default: 730)"}};
}

Parameters make_certificate_parameters() {
  Parameters parameters = make_common_parameters();
  for (const cluster::NodeRole role : cluster::kNodeRoles) {
    parameters.push_back(
        {fmt::format("--{}", get_role_name(role)), make_value_type("NAME[=ADDRESS,...]", parse_node),
         fmt::format("Issue a certificate for this {} node", get_role_name(role)), Arity::kZeroOrMore});
  }
  return concatenate_parameters(
      parameters,
      {{"--operator", kNameType, "Issue a certificate for this user of the API", Arity::kZeroOrMore},
       {"--monitor", kNameType, "Issue a certificate that can only read metrics", Arity::kZeroOrMore}});
}

}  // namespace

CommandGroup make_cert_commands() {
  const std::string notes =
      "Writes DIR/ROLE/NAME.crt and DIR/ROLE/NAME.key, and never replaces a file. NAME must be the node's\n"
      "--name. Each ADDRESS is a DNS name or an IP address at which the node is reached.";
  return {
      "cert",
      "Certificates for mutual TLS",
      {
          {.verb = "init",
           .help = "Create a certificate authority, and issue certificates with it",
           .parameters = make_certificate_parameters(),
           .examples =
               {"--dir tls --operator alice --etcd etcd-0=10.0.0.1 --controller controller-0=10.0.0.1 \\\n"
                "      --storage storage-0=10.0.1.1 --host host-0=10.0.2.1,host-0.example.com"},
           .run = std::bind_front(issue_certificates, true),
           .notes = notes},
          {.verb = "issue",
           .help = "Issue certificates with an existing authority",
           .parameters = make_certificate_parameters(),
           .examples = {"--dir tls --host host-1=10.0.2.2 --host host-2=10.0.2.3"},
           .run = std::bind_front(issue_certificates, false),
           .notes = notes},
          {.verb = "renew",
           .help = "Replace every certificate in a directory by one with the same key and a new expiry date",
           .parameters = make_common_parameters(),
           .examples = {"--dir tls"},
           .run = renew_certificates,
           .notes =
               "Copy each DIR/ROLE/NAME.crt to its node. The daemons and etcd use it without a restart."},
      }};
}

}  // namespace handoff::cli
