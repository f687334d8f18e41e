#include "protocol/catalog_witness.h"

#include "common/log.h"
#include "protocol/membership.h"
#include "protocol/position.h"
#include "protocol/witnesses.h"

namespace handoff::wire {
namespace {

const LogLayout& get_data_log(const CatalogWitness& witness) {
  return witness.layout().disks(0).overlay().logs(0);
}

bool is_same_catalog(const CatalogWitness& first, const CatalogWitness& second) {
  return first.layout().ownership_log().log_id() == second.layout().ownership_log().log_id();
}

// Address versions only rise, and one controller at a time assigns them.
bool merge_membership(LogLayout& known, const LogLayout& other) {
  const auto get_order = [](const LogLayout& log) {
    return std::pair(log.membership().number(), sum_address_versions(log.membership()));
  };
  if (get_order(other) <= get_order(known)) {
    return false;
  }
  *known.mutable_membership() = other.membership();
  return true;
}

}  // namespace

bool has_catalog_layout(const CatalogWitness& witness) {
  const GroupLayout& layout = witness.layout();
  return layout.disks_size() == 1 && layout.disks(0).overlay().logs_size() == 1 && validate_layout(layout);
}

bool has_newer_membership(const CatalogWitness& other, const CatalogWitness& known) {
  if (!has_catalog_layout(other) || !has_catalog_layout(known)) {
    return has_catalog_layout(other);
  }
  return is_same_catalog(other, known) &&
         (other.layout().ownership_log().membership().number() >
              known.layout().ownership_log().membership().number() ||
          get_data_log(other).membership().number() > get_data_log(known).membership().number());
}

bool merge_catalog_witness(CatalogWitness& known, const CatalogWitness& other) {
  if (!has_catalog_layout(other)) {
    return false;
  }
  if (!has_catalog_layout(known)) {
    known = other;
    return true;
  }
  if (!is_same_catalog(known, other)) {
    return false;
  }
  GroupLayout& layout = *known.mutable_layout();
  bool has_changed = merge_membership(*layout.mutable_ownership_log(), other.layout().ownership_log());
  has_changed |=
      merge_membership(*layout.mutable_disks(0)->mutable_overlay()->mutable_logs(0), get_data_log(other));
  if (decode_position(other.position()) > decode_position(known.position())) {
    *known.mutable_position() = other.position();
    has_changed = true;
  }
  return has_changed;
}

Task<> CatalogWitnessFile::load_witness() { return read_witness_file(file_system_, path_, witness_); }

void CatalogWitnessFile::merge_witness(const CatalogWitness& witness) {
  has_unwritten_witness_ |= merge_catalog_witness(witness_, witness);
  if (has_unwritten_witness_ && writer_.empty()) {
    writer_.spawn(write_latest_witness());
  }
}

Task<> CatalogWitnessFile::write_latest_witness() {
  while (std::exchange(has_unwritten_witness_, false)) {
    const Result<> written = co_await write_witness_file(file_system_, path_, witness_);
    if (!written) {
      log_warning("cannot store the catalog's position: path={} error={}", path_, written.error().message);
      has_unwritten_witness_ = true;
    }
    co_await sleep_for(written ? min_write_interval_ : kWitnessSaveInterval);
  }
}

}  // namespace handoff::wire
