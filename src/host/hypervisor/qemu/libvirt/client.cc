#include "host/hypervisor/qemu/libvirt/client.h"

#include <libvirt/virterror.h>

#include <bit>
#include <thread>

namespace handoff::qemu {
namespace {

constexpr Duration kEventTimeout = 1s;

// Empty after the first stop.
using StopPromise = std::optional<std::promise<int>>;

int record_stop(virConnectPtr /*connection*/, virDomainPtr /*domain*/, int event, int detail, void* context) {
  if (StopPromise& promise = *static_cast<StopPromise*>(context);
      promise && event == VIR_DOMAIN_EVENT_STOPPED) {
    std::exchange(promise, std::nullopt)->set_value(detail);
  }
  return 0;
}

// A promise without a value would store an exception.
void delete_stop_promise(void* context) {
  record_stop(nullptr, nullptr, VIR_DOMAIN_EVENT_STOPPED, VIR_DOMAIN_EVENT_STOPPED_FAILED, context);
  delete static_cast<StopPromise*>(context);
}

Result<> start_detached_thread(std::function<void()> function) {
  try {
    std::thread(std::move(function)).detach();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot create a thread for libvirt: {}", error.what());
  }
  return {};
}

void initialize_library() {
  virInitialize();
  // The default handler prints each error.
  virSetErrorFunc(nullptr, [](void* /*context*/, virErrorPtr /*error*/) {});
  virEventRegisterDefaultImpl();
}

// libvirt's event loop delivers events and answers the server's keepalive messages. A process has only one.
Result<> start_event_loop() {
  static std::once_flag initialized;
  std::call_once(initialized, initialize_library);
  static std::mutex mutex;
  static bool is_started = false;
  const std::scoped_lock lock(mutex);
  if (!is_started) {
    RETURN_IF_ERROR(start_detached_thread([] {
      while (virEventRunDefaultImpl() == 0) {
      }
    }));
    is_started = true;
  }
  return {};
}

}  // namespace

Failure make_libvirt_error(std::string_view operation) {
  return make_error(
      virGetLastErrorCode() == VIR_ERR_NO_DOMAIN ? ErrorCode::kNotFound : ErrorCode::kFailedPrecondition,
      "libvirt cannot {}: {}", operation, virGetLastErrorMessage());
}

Result<> check_libvirt_call(int status, std::string_view operation) {
  return status < 0 ? make_libvirt_error(operation) : Result<>();
}

Result<DomainHandle> take_domain(virDomainPtr domain, std::string_view operation) {
  if (domain == nullptr) {
    return make_libvirt_error(operation);
  }
  return DomainHandle(domain, virDomainFree);
}

Result<std::string> take_string(char* text, std::string_view operation) {
  if (text == nullptr) {
    return make_libvirt_error(operation);
  }
  return std::unique_ptr<char, decltype(&free)>(text, free).get();
}

Result<std::shared_ptr<virConnect>> Session::get_connection() {
  if (uri_.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the libvirt driver needs the host option libvirt-uri");
  }
  RETURN_IF_ERROR(start_event_loop());
  if (!connection_ || virConnectIsAlive(connection_.get()) != 1) {
    virConnectPtr connection = virConnectOpen(uri_.c_str());
    if (connection == nullptr) {
      return make_libvirt_error("connect to " + uri_);
    }
    subscription_.reset();
    connection_.reset(connection, virConnectClose);
  }
  return connection_;
}

Result<DomainHandle> Session::find_domain(const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto connection, get_connection());
  return take_domain(virDomainLookupByUUIDString(connection.get(), uuid.c_str()), "find the domain");
}

Result<std::vector<DomainHandle>> Session::list_domains(unsigned flags) {
  ASSIGN_OR_RETURN(const auto connection, get_connection());
  virDomainPtr* domains = nullptr;
  const int count = virConnectListAllDomains(connection.get(), &domains, flags);
  RETURN_IF_ERROR(check_libvirt_call(count, "list the domains"));
  const std::unique_ptr<virDomainPtr, decltype(&free)> array(domains, free);
  std::vector<DomainHandle> handles;
  for (virDomainPtr domain : std::span(domains, count)) {
    handles.emplace_back(domain, virDomainFree);
  }
  return handles;
}

Result<> Session::watch_for_stop(const DomainHandle& domain) {
  if (subscription_) {
    return {};
  }
  auto promise = std::make_unique<StopPromise>(std::in_place);
  std::shared_future<int> detail = (*promise)->get_future();
  // The API takes the callbacks of all events as one type.
  const int id = virConnectDomainEventRegisterAny(
      connection_.get(), domain.get(), VIR_DOMAIN_EVENT_ID_LIFECYCLE,
      std::bit_cast<virConnectDomainEventGenericCallback>(&record_stop), promise.get(), delete_stop_promise);
  RETURN_IF_ERROR(check_libvirt_call(id, "subscribe to the domain's events"));
  stop_detail_ = std::move(detail);
  subscription_.reset(promise.release(), [connection = connection_, id](void* /*context*/) {
    virConnectDomainEventDeregisterAny(connection.get(), id);
  });
  return {};
}

std::optional<int> Session::wait_for_stop_event() const {
  if (subscription_ && stop_detail_.wait_for(kEventTimeout) == std::future_status::ready) {
    return stop_detail_.get();
  }
  return std::nullopt;
}

void Mailbox::post(std::function<void()> function) {
  const std::scoped_lock lock(mutex_);
  if (runtime_ != nullptr) {
    runtime_->post(std::move(function));
  }
}

void Mailbox::close() {
  const std::scoped_lock lock(mutex_);
  runtime_ = nullptr;
}

Client::Client(std::shared_ptr<Mailbox> mailbox, std::string uri)
    : mailbox_(std::move(mailbox)), uri_(std::move(uri)) {
  std::ignore = start_thread();
}

Result<> Client::start_thread() {
  if (has_thread_) {
    return {};
  }
  RETURN_IF_ERROR(start_detached_thread([queue = queue_, uri = uri_] {
    Session session(uri);
    while (true) {
      std::unique_lock lock(queue->mutex);
      queue->changed.wait(lock, [&] { return !queue->functions.empty(); });
      const auto function = std::move(queue->functions.front());
      queue->functions.pop_front();
      lock.unlock();
      if (!function) {
        return;
      }
      function(session);
    }
  }));
  has_thread_ = true;
  return {};
}

void Client::enqueue(std::function<void(Session&)> function) {
  std::ignore = start_thread();
  const std::scoped_lock lock(queue_->mutex);
  queue_->functions.push_back(std::move(function));
  queue_->changed.notify_one();
}

}  // namespace handoff::qemu
