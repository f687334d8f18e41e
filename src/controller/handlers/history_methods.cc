#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

Result<v1::AuditEventList> list_audit_events(LeadershipTerm& term, const v1::ListRequest& request) {
  ASSIGN_OR_RETURN(const uint64_t last_id, parse_page_token(request.page_token()));
  v1::AuditEventList list;
  fill_page(term.inventory.audit_events, last_id, list,
            [&](const auto& event) { return &(*list.add_events() = event.record); });
  return list;
}

Result<v1::LoadHistory> get_load_history(LeadershipTerm& term, const v1::LoadHistoryRequest& request) {
  return term.load_monitor.get_history(request);
}

Task<Result<v1::VmHistory>> get_vm_history(LeadershipTerm& term, const v1::VmHistoryRequest& request) {
  return term.vm_history.read_history(request);
}

}  // namespace

void add_history_methods(ApiRouter& router) {
  router.add_method("ListAuditEvents", list_audit_events);
  router.add_method("GetLoadHistory", get_load_history);
  router.add_method("GetVmHistory", get_vm_history);
}

}  // namespace handoff::controller
