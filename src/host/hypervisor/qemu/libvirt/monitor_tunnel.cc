#include "host/hypervisor/qemu/libvirt/monitor_tunnel.h"

#include <libvirt/libvirt-qemu.h>

#include <cstring>
#include <sstream>

#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {
namespace {

constexpr Duration kRetryInterval = 200ms;

// The messages for the reader of the stream. Only its shard uses it.
struct Input {
  std::string text;
  bool is_closed = false;
  Condition changed;

  void add_message(const Json& message) {
    text += format_json(message) + "\n";
    changed.notify_all();
  }
};

struct EventTarget {
  std::shared_ptr<Mailbox> mailbox;
  std::weak_ptr<Input> input;
};

void forward_event(virConnectPtr /*connection*/, virDomainPtr /*domain*/, const char* name, long long seconds,
                   unsigned microseconds, const char* details, void* context) {
  const auto& target = *static_cast<EventTarget*>(context);
  Json event{{"event", name}, {"timestamp", {{"seconds", seconds}, {"microseconds", microseconds}}}};
  if (details != nullptr && Json::accept(details)) {
    event["data"] = Json::parse(details);
  }
  target.mailbox->post([weak_input = target.input, event = std::move(event)] {
    if (const auto input = weak_input.lock()) {
      input->add_message(event);
    }
  });
}

// The side of the tunnel on the client's thread.
class MonitorAccess {
 public:
  MonitorAccess(std::string uuid, EventTarget target) : uuid_(std::move(uuid)), target_(std::move(target)) {}

  Result<std::string> execute_command(Session& session, const std::string& command) {
    ASSIGN_OR_RETURN(const auto connection, session.get_connection());
    if (connection != connection_) {
      unsubscribe();
      ASSIGN_OR_RETURN(domain_, session.find_domain(uuid_));
      auto target = std::make_unique<EventTarget>(target_);
      callback_id_ = virConnectDomainQemuMonitorEventRegister(
          connection.get(), domain_.get(), nullptr, forward_event, target.get(),
          [](void* context) { delete static_cast<EventTarget*>(context); }, 0);
      RETURN_IF_ERROR(check_libvirt_call(callback_id_, "subscribe to QEMU's events"));
      std::ignore = target.release();
      connection_ = connection;
    }
    char* response = nullptr;
    virDomainQemuMonitorCommand(domain_.get(), command.c_str(), &response, 0);
    return take_string(response, "send a command to QEMU");
  }

  void unsubscribe() {
    if (const auto connection = std::exchange(connection_, nullptr)) {
      virConnectDomainQemuMonitorEventDeregister(connection.get(), callback_id_);
    }
    domain_.reset();
  }

 private:
  std::string uuid_;
  EventTarget target_;
  std::shared_ptr<virConnect> connection_;
  DomainHandle domain_;
  int callback_id_ = -1;
};

class MonitorTunnel final : public Stream {
 public:
  MonitorTunnel(const std::shared_ptr<Mailbox>& mailbox, std::string uri, std::string uuid)
      : access_(std::make_shared<MonitorAccess>(std::move(uuid), EventTarget{mailbox, input_})),
        client_(mailbox, std::move(uri)) {}
  ~MonitorTunnel() override {
    client_.enqueue([access = access_](Session& /*session*/) { access->unsubscribe(); });
  }

  Task<Result<size_t>> read_some(Buffer destination) override {
    while (input_->text.empty() && !input_->is_closed) {
      co_await input_->changed.wait();
    }
    CO_RETURN_IF_ERROR(check_open());
    const size_t size = std::min(destination.size(), input_->text.size());
    std::memcpy(destination.data(), input_->text.data(), size);
    input_->text.erase(0, size);
    co_return size;
  }

  Task<Result<>> write_all(BufferList buffers) override {
    std::stringstream commands;
    for (const Buffer& buffer : buffers) {
      commands << buffer.as_string_view();
    }
    while (commands.peek() != EOF) {
      Json command;
      commands >> command;
      // libvirt's monitor has no out-of-band commands.
      if (command.contains("execute")) {
        CO_RETURN_IF_ERROR(co_await execute_command(std::move(command)));
      }
    }
    co_return {};
  }

  void close() override {
    input_->is_closed = true;
    input_->changed.notify_all();
  }

 private:
  Result<> check_open() const {
    return input_->is_closed ? make_error(ErrorCode::kUnavailable, "the monitor tunnel is closed")
                             : Result<>();
  }

  // libvirt has negotiated the capabilities, and assigns its own IDs. A failure of libvirt is never returned,
  // because the caller would attribute it to QEMU, and kill a guest that still runs.
  Task<Result<>> execute_command(Json command) {
    const Json id = command["id"];
    command.erase("id");
    Result<std::string> text = R"({"return": {}})";
    const auto send_command = [access = access_, request = format_json(command)](Session& session) {
      return access->execute_command(session, request);
    };
    while (command["execute"] != "qmp_capabilities" && !(text = co_await client_.call(send_command))) {
      co_await sleep_for(kRetryInterval);
      CO_RETURN_IF_ERROR(check_open());
    }
    Json response = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
    if (!response.is_object()) {
      co_return make_error(ErrorCode::kProtocolError, "a QMP response is not a JSON object");
    }
    response["id"] = id;
    input_->add_message(response);
    co_return {};
  }

  std::shared_ptr<Input> input_ = std::make_shared<Input>();
  std::shared_ptr<MonitorAccess> access_;
  Client client_;
};

}  // namespace

std::unique_ptr<Stream> open_monitor_tunnel(const std::shared_ptr<Mailbox>& mailbox, std::string uri,
                                            std::string uuid) {
  return std::make_unique<MonitorTunnel>(mailbox, std::move(uri), std::move(uuid));
}

}  // namespace handoff::qemu
