#pragma once

#include "base/security/certificate_authority.h"
#include "base/security/tls_files.h"
#include "cli/local_cluster/node.h"

namespace handoff::cluster {

// Only the certificates of controllers and etcd members have this DNS name. etcd requires it of its clients
// and peers, so that the certificate of a host or storage server gives no access to the metadata.
inline constexpr std::string_view kEtcdClientHostname = "etcd-client.handoff.invalid";

struct CertificateSubject {
  // Absent for an operator or a monitor.
  std::optional<NodeRole> role;
  std::string name;
  // The DNS names and IP addresses at which clients reach the node.
  std::vector<std::string> alternative_names;
  // May only read metrics.
  bool is_monitor = false;

  std::string_view get_role_name() const {
    if (is_monitor) {
      return security::kMonitorRoleName;
    }
    return role ? cluster::get_role_name(*role) : "operator";
  }
};

// A directory with ca.crt, ca.key, and <role>/<name>.crt and <role>/<name>.key for each subject.
class CertificateDirectory {
 public:
  explicit CertificateDirectory(std::string path) : path_(std::move(path)) {}

  std::string get_authority_certificate_path() const { return path_ + "/ca.crt"; }
  std::string get_authority_key_path() const { return path_ + "/ca.key"; }
  security::TlsFiles get_tls_files(const CertificateSubject& subject) const;

  // Neither replaces a file: both return kAlreadyExists instead.
  Result<> create_authority() const;
  Result<> issue_certificate(const CertificateSubject& subject,
                             std::chrono::days validity = security::CertificateRequest().validity) const;
  // Replaces every ROLE/NAME.crt, and returns their paths. It replaces none if one is not from the authority.
  Result<std::vector<std::string>> renew_certificates(std::chrono::days validity) const;

 private:
  std::string path_;
};

}  // namespace handoff::cluster
