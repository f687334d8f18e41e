#include "cli/local_cluster/certificate_directory.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>

#include "base/common/names.h"
#include "cli/client/private_directory.h"

namespace handoff::cluster {
namespace {

// An etcd member holds all of the controllers' state, so it has their role.
Role get_certificate_role(std::optional<NodeRole> role) {
  if (!role) {
    return Role::kOperator;
  }
  if (role == NodeRole::kHost) {
    return Role::kHost;
  }
  return role == NodeRole::kStorage ? Role::kStorage : Role::kController;
}

// Verifiers ignore the case and a final dot, and expand wildcards.
bool can_match_etcd_client(std::string_view name) {
  const std::string_view hostname = kEtcdClientHostname;
  name.remove_suffix(name.ends_with('.') ? 1 : 0);
  return boost::iends_with(name, hostname.substr(hostname.find('.')));
}

}  // namespace

security::TlsFiles CertificateDirectory::get_tls_files(const CertificateSubject& subject) const {
  const std::string stem = fmt::format("{}/{}/{}", path_, subject.get_role_name(), subject.name);
  return {.ca = get_authority_certificate_path(), .certificate = stem + ".crt", .key = stem + ".key"};
}

Result<> CertificateDirectory::create_authority() const {
  RETURN_IF_ERROR(create_private_directory(path_));
  ASSIGN_OR_RETURN(const auto authority, security::create_certificate_authority("handoff cluster CA"));
  return security::save_credentials(authority, get_authority_certificate_path(), get_authority_key_path());
}

Result<> CertificateDirectory::issue_certificate(const CertificateSubject& subject,
                                                 std::chrono::days validity) const {
  RETURN_IF_ERROR(validate_name(subject.get_role_name(), subject.name));
  ASSIGN_OR_RETURN(const auto authority,
                   security::load_credentials(get_authority_certificate_path(), get_authority_key_path()));
  security::CertificateRequest request{{get_certificate_role(subject.role), subject.name},
                                       subject.alternative_names,
                                       validity,
                                       subject.is_monitor};
  if (request.identity.role == Role::kController) {
    request.alternative_names.emplace_back(kEtcdClientHostname);
  } else if (const auto name = std::ranges::find_if(request.alternative_names, can_match_etcd_client);
             name != request.alternative_names.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the name {} would give {} {} access to etcd",
                      quote_text(*name), subject.get_role_name(), subject.name);
  }
  ASSIGN_OR_RETURN(const auto credentials, security::issue_certificate(authority, request));
  RETURN_IF_ERROR(create_private_directory(fmt::format("{}/{}", path_, subject.get_role_name())));
  const security::TlsFiles files = get_tls_files(subject);
  return security::save_credentials(credentials, files.certificate, files.key);
}

Result<std::vector<std::string>> CertificateDirectory::renew_certificates(std::chrono::days validity) const {
  ASSIGN_OR_RETURN(const auto authority,
                   security::load_credentials(get_authority_certificate_path(), get_authority_key_path()));
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry.depth() == 1 && entry->path().extension() == ".crt") {
      paths.push_back(entry->path());
    }
  }
  if (error) {
    return make_system_error(error.value(), "list " + path_);
  }
  std::ranges::sort(paths);
  std::vector<std::string> certificates;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const std::string previous, security::read_pem_file(path));
    auto certificate = security::renew_certificate(authority, previous, validity);
    if (!certificate) {
      return make_error(certificate.error().code, "{}: {}", path, certificate.error().message);
    }
    certificates.push_back(std::move(*certificate));
  }
  for (size_t index = 0; index < paths.size(); ++index) {
    RETURN_IF_ERROR(security::replace_certificate(certificates[index], paths[index]));
  }
  return paths;
}

}  // namespace handoff::cluster
