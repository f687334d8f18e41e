#include "protocol/catalog_witness.h"

#include "base/common/log.h"
#include "protocol/membership.h"
#include "protocol/position.h"
#include "protocol/witnesses.h"

namespace handoff::wire {

bool has_catalog_layout(const CatalogWitness& witness) {
  return witness.layout().log_id() != 0 && validate_membership(witness.layout().membership());
}

bool has_newer_membership(const CatalogWitness& other, const CatalogWitness& known) {
  return has_catalog_layout(other) &&
         (!has_catalog_layout(known) ||
          (other.layout().log_id() == known.layout().log_id() &&
           other.layout().membership().number() > known.layout().membership().number()));
}

bool merge_catalog_witness(CatalogWitness& known, const CatalogWitness& other) {
  if (!has_catalog_layout(other) ||
      (has_catalog_layout(known) && other.layout().log_id() != known.layout().log_id())) {
    return false;
  }
  // Address versions only rise, and one controller at a time assigns them.
  const auto get_order = [](const CatalogWitness& witness) {
    const Membership& membership = witness.layout().membership();
    return std::tuple(has_catalog_layout(witness), membership.number(), sum_address_versions(membership));
  };
  const bool has_newer_layout = get_order(other) > get_order(known);
  if (has_newer_layout) {
    known.mutable_layout()->set_log_id(other.layout().log_id());
    *known.mutable_layout()->mutable_membership() = other.layout().membership();
  }
  const bool has_newer_position = decode_position(other.position()) > decode_position(known.position());
  if (has_newer_position) {
    *known.mutable_position() = other.position();
  }
  return has_newer_layout || has_newer_position;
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
    Result<> written;
    if (check_directory_) {
      written = co_await check_directory_();
    }
    if (written) {
      written = co_await write_witness_file(file_system_, path_, witness_);
    }
    if (!written) {
      log_warning("cannot store the catalog's position: path={} error={}", path_, written.error().message);
      has_unwritten_witness_ = true;
    }
    co_await sleep_for(written ? min_write_interval_ : kWitnessSaveInterval);
  }
}

}  // namespace handoff::wire
