#include "base/daemon/platform_detection.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace handoff::daemon {

wire::Platform detect_platform() {
#ifdef __x86_64__
  constexpr unsigned kFeatureLeaf = 1;
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  if (__get_cpuid(kFeatureLeaf, &eax, &ebx, &ecx, &edx) != 0 && (ecx & kHypervisorBit) == 0) {
    return wire::PLATFORM_PHYSICAL;
  }
#endif
  return wire::PLATFORM_VIRTUAL;
}

}  // namespace handoff::daemon
