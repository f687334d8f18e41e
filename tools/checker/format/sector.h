#pragma once

// The contents of the sectors that stand-in guests write, and of generated base images.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace handoff::checker {

inline constexpr uint64_t kSectorBytes = 512;
// The boot_id of the sectors of a generated base image.
inline constexpr uint64_t kImageBootId = 0;

struct SectorIdentity {
  // A volume ID or an image ID.
  uint64_t owner_id = 0;
  uint64_t sector = 0;
  // The version: the boot, and the number of the write request within it.
  uint64_t boot_id = kImageBootId;
  uint64_t counter = 0;
};

// The values are part of the history format.
enum class ContentKind : uint8_t {
  kZero = 0,
  kGuestData = 1,
  kImageData = 2,
  kCorrupt = 3,  // A valid identity with different data.
  kUnrecognized = 4,
};

// Consecutive sectors with the same origin. Only kGuestData and kImageData have an identity.
struct SectorRun {
  ContentKind kind = ContentKind::kZero;
  uint32_t sector_count = 1;
  uint64_t owner_id = 0;
  // The sector number in the data minus the one that was read, modulo 2^64.
  uint64_t displacement = 0;
  uint64_t boot_id = 0;
  uint64_t counter = 0;

  friend bool operator==(const SectorRun&, const SectorRun&) = default;
};

// A non-cryptographic hash of two words.
constexpr uint64_t hash_words(uint64_t first, uint64_t second) {
  const uint64_t sum = first + (second + 1) * 0x9e3779b97f4a7c15;
  const auto product = static_cast<unsigned __int128>(sum) * (sum ^ 0xd6e8feb86659fd93);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

namespace detail {

using SectorWords = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;

// Word 0 is the checksum of the identity. It seeds the other words, of which four are XORed with the
// identity.
inline SectorWords encode_sector(const SectorIdentity& identity) {
  const std::array fields{identity.owner_id, identity.sector, identity.boot_id, identity.counter};
  uint64_t checksum = 0;
  for (const uint64_t field : fields) {
    checksum = hash_words(checksum, field);
  }
  SectorWords words;
  words[0] = checksum;
  for (size_t index = 1; index < words.size(); ++index) {
    words[index] = hash_words(checksum, index);
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    words[index + 1] ^= fields[index];
  }
  return words;
}

inline SectorRun decode_sector(const SectorWords& words, uint64_t sector) {
  if (words == SectorWords{}) {
    return {.kind = ContentKind::kZero};
  }
  const auto get_field = [&](size_t index) { return words[index] ^ hash_words(words[0], index); };
  const SectorIdentity identity{get_field(1), get_field(2), get_field(3), get_field(4)};
  const SectorWords expected = encode_sector(identity);
  if (words != expected) {
    return {.kind = words[0] == expected[0] ? ContentKind::kCorrupt : ContentKind::kUnrecognized};
  }
  return {.kind = identity.boot_id == kImageBootId ? ContentKind::kImageData : ContentKind::kGuestData,
          .owner_id = identity.owner_id,
          .displacement = identity.sector - sector,
          .boot_id = identity.boot_id,
          .counter = identity.counter};
}

}  // namespace detail

// Fills `data`, which holds whole sectors, starting with the sector `identity`.
inline void fill_sectors(std::span<std::byte> data, SectorIdentity identity) {
  for (size_t offset = 0; offset + kSectorBytes <= data.size(); offset += kSectorBytes, ++identity.sector) {
    std::memcpy(&data[offset], detail::encode_sector(identity).data(), kSectorBytes);
  }
}

// Generates the part of a verifiable base image that starts at byte `offset`. image_id is arbitrary.
inline void fill_base_image(std::span<std::byte> data, uint64_t image_id, uint64_t offset) {
  fill_sectors(data, {.owner_id = image_id, .sector = offset / kSectorBytes});
}

// Verifies every byte of `data`, which was read at first_sector, and returns what it contains.
inline std::vector<SectorRun> decode_sectors(std::span<const std::byte> data, uint64_t first_sector) {
  std::vector<SectorRun> runs;
  SectorRun previous;
  for (size_t index = 0; index < data.size() / kSectorBytes; ++index) {
    detail::SectorWords words;
    std::memcpy(words.data(), &data[index * kSectorBytes], kSectorBytes);
    const SectorRun run = detail::decode_sector(words, first_sector + index);
    if (index > 0 && run == previous) {
      ++runs.back().sector_count;
    } else {
      runs.push_back(run);
    }
    previous = run;
  }
  return runs;
}

}  // namespace handoff::checker
