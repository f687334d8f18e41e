// A multiboot guest that enables its disk's interrupt just as QEMU completes a request. It follows the rule
// of every virtio driver: write used_event, execute a barrier, and expect an interrupt unless the used index
// has advanced. It prints how many interrupts it expected, and how many of those were not raised.
#include <stdint.h>

enum { kQueueSize = 256, kPageSize = 4096, kReportInterval = 500, kSerialPort = 0x3f8 };
enum { kPciAddressPort = 0xcf8, kPciDataPort = 0xcfc, kPciBaseAddress = 0x10, kVirtioBlockId = 0x10011af4 };
// Registers of a legacy virtio PCI device.
enum { kGuestFeatures = 4, kQueuePage = 8, kQueueNotify = 16, kDeviceStatus = 18, kInterruptStatus = 19 };
enum { kEventIndexFeature = 1 << 29, kDriverReady = 7, kNextFlag = 1, kWriteFlag = 2, kPendingStatus = 0xff };

struct Descriptor {
  uint64_t address;
  uint32_t size;
  uint16_t flags, next;
};

static volatile struct {
  struct Descriptor descriptors[kQueueSize];
  uint16_t available_flags, available_index, available_ring[kQueueSize], used_event;
  _Alignas(kPageSize) uint16_t used_flags;
  uint16_t used_index;
  uint64_t used_ring[kQueueSize + 1];
} queue;

// Reads sector 0.
static volatile struct {
  uint64_t header[2];
  uint8_t data[512];
  _Alignas(64) uint8_t status;
} request;

uint8_t stack[kPageSize];

// The type of the value selects the width of the access.
#define WRITE_PORT(port, value) asm volatile("out %0, %1" : : "a"(value), "d"((uint16_t)(port)) : "memory")
#define READ_PORT(port, value) asm volatile("in %1, %0" : "=a"(value) : "d"((uint16_t)(port)) : "memory")

static uint32_t read_pci_register(int slot, int offset) {
  uint32_t value;
  WRITE_PORT(kPciAddressPort, 0x80000000u | slot << 11 | offset);
  READ_PORT(kPciDataPort, value);
  return value;
}

static void print_text(const char* text) {
  for (; *text != 0; ++text) WRITE_PORT(kSerialPort, *text);
}

static void print_number(uint32_t number) {
  if (number >= 10) print_number(number / 10);
  WRITE_PORT(kSerialPort, (char)('0' + number % 10));
}

// Returns the disk's first port.
static uint16_t initialize_disk(void) {
  int slot = 0;
  while (read_pci_register(slot, 0) != kVirtioBlockId) ++slot;
  const uint16_t port = read_pci_register(slot, kPciBaseAddress) & ~3;
  WRITE_PORT(port + kDeviceStatus, (uint8_t)0);
  WRITE_PORT(port + kGuestFeatures, (uint32_t)kEventIndexFeature);
  WRITE_PORT(port + kQueuePage, (uint32_t)&queue / kPageSize);
  WRITE_PORT(port + kDeviceStatus, (uint8_t)kDriverReady);
  queue.descriptors[0] = (struct Descriptor){(uint32_t)request.header, sizeof request.header, kNextFlag, 1};
  queue.descriptors[1] =
      (struct Descriptor){(uint32_t)request.data, sizeof request.data, kNextFlag | kWriteFlag, 2};
  queue.descriptors[2] = (struct Descriptor){(uint32_t)&request.status, 1, kWriteFlag, 0};
  return port;
}

void run_guest(void) {
  const uint16_t port = initialize_disk();
  uint32_t expected_count = 0, missed_count = 0, delay = 0;
  for (uint16_t index = 0;; ++index) {
    request.status = kPendingStatus;
    queue.available_index = index + 1;
    WRITE_PORT(port + kQueueNotify, (uint16_t)0);
    // QEMU writes the status shortly before the used index. The delay converges on that interval.
    while (request.status == kPendingStatus) (void)queue.used_index;
    for (uint32_t count = 0; count < delay; ++count) (void)queue.used_index;

    queue.used_event = index;
    asm volatile("lock addl $0, -4(%%esp)" : : : "memory");  // The barrier that Linux uses.
    const int is_interrupt_expected = queue.used_index == index;
    while (queue.used_index == index) {
    }
    // QEMU completes a request and raises its interrupt under the lock that this read takes.
    uint8_t interrupt_status;
    READ_PORT(port + kInterruptStatus, interrupt_status);

    delay += is_interrupt_expected ? 1 : -(delay > 0);
    expected_count += is_interrupt_expected;
    missed_count += is_interrupt_expected && interrupt_status == 0;
    if (is_interrupt_expected && expected_count % kReportInterval == 0) {
      print_text("expected_count=");
      print_number(expected_count);
      print_text(" missed_count=");
      print_number(missed_count);
      print_text("\n");
    }
  }
}

asm(".text\n"
    ".balign 4\n"
    ".long 0x1badb002, 0, -0x1badb002\n"  // The multiboot header.
    ".globl _start\n"
    "_start: mov $stack + 4096, %esp\n"
    "call run_guest");
