#pragma once

namespace handoff::sim {

// The linker routes the CRC32C and SHA-256 library calls through wrappers, so that they do not read elided
// bytes. The SHA-256 of an elided payload always covers only its marker. A block inside such a payload cannot
// be recognized, so every CRC is 0 while is_enabled is false.
void set_crc_enabled(bool is_enabled);

}  // namespace handoff::sim
